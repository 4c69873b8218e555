package recordset

import (
	"crypto/sha256"
	"fmt"
	"sync"
	"unsafe"

	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
	"github.com/tallyboard/tallyboard/internal/hospital/schedule"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

const (
	// mostColumnBytes is for what a set keeps of its records beside their features, and as much again for what proofs need.
	// More than that is kept on disk, as a large table is.
	mostColumnBytes = 4 << 20
	// predictionBytes is the most that a run keeps for each record in each table.
	predictionBytes = 9
	// One run's predictions may take this part of the heavy memory. They come on top of a model that takes all of it.
	predictionsPart = 5
)

// moveColumns puts a large set's labels, kinds and ids on disk. Of any set's ids it keeps only the hashes, so the set must have its commitment.
func (s *Set) moveColumns(folder string) (err error) {
	set := s.Records
	kindsAreLabels := unsafe.SliceData(s.kinds) == unsafe.SliceData(set.Labels)
	if 8*(len(set.Labels)+len(set.Strata)+len(s.kinds))+4*len(set.Truths)+sha256.Size*len(set.IDs) <= mostColumnBytes {
		if set.IDs != nil {
			set.IDs, set.IDHashes = nil, set.AppendIDHashes(make([][sha256.Size]byte, 0, len(set.IDs)), 0, len(set.IDs))
		}
		return nil
	}
	if set.IDs != nil {
		const idsAtOnce = 1 << 14
		f, hashes := &tableFile{folder: folder, claimed: sha256.Size * len(set.IDs)}, make([][sha256.Size]byte, 0, idsAtOnce)
		for first := 0; first < len(set.IDs); first += idsAtOnce {
			addTo(f, set.AppendIDHashes(hashes, first, min(first+idsAtOnce, len(set.IDs))))
		}
		set.IDs, s.columns = nil, append(s.columns, f)
		set.IDHashes, err = mapTable[[sha256.Size]byte](f)
	}
	if kindsAreLabels {
		defer func() { s.kinds = set.Labels }()
	} else {
		moveColumn(s, folder, &s.kinds, &err)
	}
	moveColumn(s, folder, (*[]uint64)(&s.looseIDs), &err)
	moveColumn(s, folder, &set.Labels, &err)
	moveColumn(s, folder, &set.Strata, &err)
	moveColumn(s, folder, &set.Truths, &err)
	return err
}

// A packFile is where a set with many packed features has the prover put them.
type packFile struct {
	set *Set
	// discards is for a set that is only being enrolled.
	discards bool

	mu   sync.Mutex // guards file
	file *tableFile
}

func (p *packFile) Reserve(packs int) bool {
	p.file.claimed = packs * int(unsafe.Sizeof(scalars.Limbs{}))
	return p.discards || p.file.claimed > mostColumnBytes
}

func (p *packFile) Put(first int, packs []scalars.Limbs) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.discards {
		putIn(p.file, first, packs)
	}
}

func (p *packFile) All() ([]scalars.Limbs, error) {
	if p.discards {
		return nil, nil
	}
	p.set.columns = append(p.set.columns, p.file)
	return mapTable[scalars.Limbs](p.file)
}

// moveColumn replaces some values by a copy on disk, unless there has been an error.
func moveColumn[T plain](s *Set, folder string, values *[]T, err *error) {
	if *err != nil || len(*values) == 0 {
		return
	}
	f := &tableFile{folder: folder}
	addTo(f, *values)
	s.columns = append(s.columns, f)
	*values, *err = mapTable[T](f)
}

// PredictionsBytes returns the most that a run on the set keeps of its results.
func (s *Set) PredictionsBytes() int { return len(s.kinds) * predictionBytes }

// CheckSize refuses a set on which the largest model would take the hospital past the memory that its operator has granted.
func (s *Set) CheckSize(heavyBytes int) error {
	bytes := s.PredictionsBytes()
	if s.featuresHash != nil {
		bytes += 4*s.Records.Len() + 2*len(s.kinds) // the prover's order of the records, and their rows
	}
	if bytes*predictionsPart <= max(heavyBytes, schedule.DefaultHeavyMiB<<20) {
		return nil
	}
	return fmt.Errorf("with %d records in %d tables, the largest models would take more memory than the settings grant; set heavy_models_mib to %d or more and restart the node, if the machine has the memory",
		s.Records.Len(), len(target.Tables(s.Records.Schema.Targets)), schedule.CeilDiv(bytes*predictionsPart, 1<<20))
}
