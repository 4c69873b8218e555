// Package recordset holds one set of a hospital's records, in memory or on disk, with the secrets that tie its reports to its enrolment.
package recordset

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallyprover"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/proving/modelprover"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A Set is this hospital's records on one panel, with the secrets that tie its reports
// to them. The secrets derive from the identity key and the records. Its records are immutable, and it is safe for concurrent use.
type Set struct {
	panel string
	Spec  *wire.ChallengeSpec
	// The features live outside the heap, in memory or a file that is freed when the Set is collected.
	Records  *records.Set
	Features *sandbox.Features
	tables   []*tableFile // if the set is a table that is kept on disk, and what is made of it
	columns  []*tableFile // if it has many records: see mostColumnBytes
	kinds    []int
	// These are set if the panel's reports can need a proof of inference.
	Integers                         *modelprover.TestSet
	featureCommitments, featuresHash []byte

	Commitment  []byte
	Subgroups   []uint64 // their sizes, rounded, which are public
	classCounts []uint64
	secrets     secrets
	statement   *tally.Statement // about the class counts

	idColumn  string           // that its loader was given, which an enrolled set's ids need not come from
	rival     []rivalIDs       // or nil
	looseIDs  records.LooseIDs // which may be from a column that was passed over at its enrolment
	compared  *sync.Map        // the outcome of each comparison with another set
	copied    *lazyCopy
	mapped    *Set       // that copy, in which Integers then lie
	checksums *checksums // nil if no report is computed from it
}

// A Loader has what it takes to read a hospital's records.
type Loader struct {
	key         *identity.Key
	consortium  []byte
	cores       int
	scratch     string        // the folder for decoded copies of large images and tables
	inMemory    *atomic.Int64 // the bytes of the hospital's tables that are not there
	idColumn    string
	enrolling   bool
	firstPixels bool
}

// NewLoader returns a loader that keeps large sets in the scratch folder. All of one hospital's loaders share inMemory.
func NewLoader(key *identity.Key, consortium []byte, cores int, scratch string, inMemory *atomic.Int64) Loader {
	return Loader{key: key, consortium: consortium, cores: cores, scratch: scratch, inMemory: inMemory}
}

// WithIDColumn returns a loader that takes the ids from a column which the files must have. An empty name means "id", if there is one.
func (l Loader) WithIDColumn(name string) Loader {
	l.idColumn = name
	return l
}

// WithFirstPixels returns a loader that sets [records.Schema.FirstPixels] so.
func (l Loader) WithFirstPixels(first bool) Loader {
	l.firstPixels = first
	return l
}

// ForEnrolling returns a loader whose sets also keep what only the checks of a new set need. No model can run on them.
func (l Loader) ForEnrolling() Loader {
	l.enrolling = true
	return l
}

// Load reads a set that is to be enrolled.
func (l Loader) Load(ctx context.Context, path, panel string, spec *wire.ChallengeSpec) (*Set, error) {
	return l.LoadEnrolled(ctx, path, panel, spec, nil)
}

// LoadEnrolled reads a set that was enrolled with a commitment, unless that is nil. Earlier versions read some files differently, and the ledger
// does not say which version enrolled a set, so the commitment decides. If no reading gives it, today's is returned.
// Version 1's reading passes over the loader's column of ids, which [Set.Locate] allows for.
func (l Loader) LoadEnrolled(ctx context.Context, path, panel string, spec *wire.ChallengeSpec, commitment []byte) (*Set, error) {
	today := challenge.SchemaOn(panel, spec)
	today.FirstPixels = l.firstPixels
	earlier := today
	today.IDColumn, earlier.Version1 = l.idColumn, true
	s, err := l.read(path, panel, spec, today)
	if commitment != nil && (err != nil || !bytes.Equal(s.Commitment, commitment)) {
		readings := []records.Schema{earlier}
		if errors.Is(err, records.ErrNameTwice) || errors.Is(err, records.ErrPalette) {
			readings = []records.Schema{today, earlier}
		}
		for _, schema := range readings {
			schema.OnLedger = true
			if old, _ := l.read(path, panel, spec, schema); old != nil && bytes.Equal(old.Commitment, commitment) {
				return l.prepare(ctx, path, old)
			}
		}
	}
	if err != nil {
		return nil, err
	}
	return l.prepare(ctx, path, s)
}

// read returns a set with only its records and their commitment.
func (l Loader) read(path, panel string, spec *wire.ChallengeSpec, schema records.Schema) (*Set, error) {
	if schema.IsStored() {
		if err := durable.MkdirAll(l.scratch, 0o700); err != nil {
			return nil, err
		}
	}
	schema.Scratch = l.scratch
	valueBytes := bytesPerValue(panel, spec)
	table := &tableFile{folder: l.scratch, inMemory: l.inMemory, valueBytes: int(valueBytes)}
	defer func() { l.inMemory.Add(-int64(table.reserved)) }()
	loaded, err := records.LoadWith(path, schema, table)
	if err != nil {
		return nil, err
	}
	s := &Set{compared: new(sync.Map), copied: new(lazyCopy), panel: panel, Spec: spec, Records: loaded}
	if table.file != nil {
		s.tables = []*tableFile{table}
	} else {
		held := int64(len(loaded.Features)) * valueBytes
		l.inMemory.Add(held)
		runtime.AddCleanup(s, func(inMemory *atomic.Int64) { inMemory.Add(-held) }, l.inMemory)
	}
	defer s.Read()()
	commitment := loaded.Commitment(l.key.Derive("commitment salt", l.consortium, []byte(panel)))
	s.Commitment = commitment[:]
	s.secrets = secrets{consortium: l.consortium, keyAlone: l.key, withRecords: l.key.WithRecords(loaded.Digest())}
	s.looseIDs = records.Loosen(loaded.IDs)
	return s, nil
}

// prepare checks a set that has been read, and makes all that its reports need.
func (l Loader) prepare(ctx context.Context, path string, s *Set) (_ *Set, err error) {
	key, consortium, panel, spec, loaded := l.key, l.consortium, s.panel, s.Spec, s.Records
	defer s.Read()()
	if err := loaded.CheckIDs(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	l.findRivalIDs(path, s)
	size := uint64(loaded.Len())
	if err := ledger.CheckSetSize(panel, spec, size); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	s.kinds = loaded.Kinds()
	if err := s.countClasses(key, consortium); err != nil {
		return nil, fmt.Errorf("%s: %w", path, explainThin(err, spec))
	}
	s.statement, err = form.EnrolmentStatement(consortium, panel, spec, &wire.Enrolment{Key: key.Public(), Commitment: s.Commitment, Records: size, Subgroups: s.Subgroups})
	if err != nil {
		return nil, err
	}
	if err := s.moveColumns(l.scratch); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	values := loaded.Features
	if ledger.HasFeatureCommitments(panel, spec) {
		values, err = l.putOnScales(ctx, s)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	if l.enrolling && loaded.Stored == nil {
		return s, nil
	}
	if err := s.share(values); err != nil {
		return nil, err
	}
	runtime.AddCleanup(s, func(features *sandbox.Features) { features.Close() }, s.Features)
	if l.enrolling {
		return s, nil
	}
	if err := errors.Join(s.takeChecksums(), s.leaveHeap()); err != nil {
		return nil, err
	}
	return s, nil
}

func bytesPerValue(panel string, spec *wire.ChallengeSpec) int64 {
	if ledger.HasFeatureCommitments(panel, spec) {
		return 3 * 4 // as read, as integers, and as the values that those stand for or, on disk, their packs
	}
	return 4
}

// runsReadIntegers reports whether a table on disk has one file for both proofs and sandboxes. It cannot if its integers include truths,
// which no sandbox may be able to read.
func runsReadIntegers(panel string, spec *wire.ChallengeSpec) bool {
	return ledger.HasFeatureCommitments(panel, spec) && target.TruthScales(spec.Targets) == nil
}

// share puts the values that models see where a sandbox can read them. If they are on disk, they are the last of the tables.
func (s *Set) share(values []float32) (err error) {
	loaded, width := s.Records, s.Records.Schema.Width()
	switch {
	case loaded.Schema.HasBundles():
		s.Features, err = sandbox.OpenBundles(loaded.Stored.File, loaded.Len())
	case loaded.Stored != nil:
		s.Features, err = sandbox.OpenFeatures(loaded.Stored.File, loaded.Len(), width, loaded.Stored.ValueBytes)
	case s.tables != nil && runsReadIntegers(s.panel, s.Spec):
		s.Features, err = sandbox.OpenIntegers(s.tables[len(s.tables)-1].file, loaded.Len(), s.Spec.Scales)
	case s.tables != nil:
		s.Features, err = sandbox.OpenFeatures(s.tables[len(s.tables)-1].file, loaded.Len(), width, 4)
	default:
		s.Features, err = sandbox.NewFeatures(values, width)
		if err == nil && s.Integers == nil {
			loaded.Features = s.Features.Values()
		}
	}
	return err
}

// countClasses sets the counts of the enrolment, and the rounded sizes that it states. A subgroup's draw goes by its place
// among the challenge's, and not by its name, so that enrolling the same patients again shows no more.
func (s *Set) countClasses(key *identity.Key, consortium []byte) (err error) {
	layout := form.EnrolmentLayout(s.panel, s.Spec)
	s.Subgroups, err = layout.RoundSubgroups(s.kinds, func(subgroup int) uint64 {
		secret := key.Derive("subgroup rounding", consortium, fmt.Append(nil, subgroup))
		return binary.BigEndian.Uint64(secret[:])
	})
	if err != nil {
		return err
	}
	layout.Stated = s.Subgroups
	s.classCounts, err = layout.EnrolmentCounts(s.kinds)
	return err
}

// explainThin names the subgroup of which the hospital has too few records, and not how many it has.
func explainThin(err error, spec *wire.ChallengeSpec) error {
	thin, ok := errors.AsType[*counts.ThinError](err)
	if !ok {
		return err
	}
	return fmt.Errorf("every hospital must have %d records in which %s, so that no subgroup's score is a few hospitals' alone; add records, or ask the organiser for wider subgroups",
		spec.MinSubgroupRecords, ledger.SubgroupNames(spec)[thin.Subgroup])
}

// AsEnrolled returns as much of an enrolment as [Set.Matches] reads.
func (s *Set) AsEnrolled() *wire.Enrolment {
	return &wire.Enrolment{Commitment: s.Commitment, FeatureCommitments: s.featuresHash}
}

// Matches reports whether these are the records that were enrolled. Either may be nil.
func (s *Set) Matches(e *wire.Enrolment) bool {
	return s != nil && e != nil && bytes.Equal(s.Commitment, e.Commitment) &&
		(s.featuresHash == nil || bytes.Equal(s.featuresHash, e.FeatureCommitments))
}

// Enrolment returns the entry that enrols the set.
func (s *Set) Enrolment(key *tally.Key, revision uint32) (*wire.Enrol, error) {
	classCounts, err := tallyprover.Enrol(key, s.statement, s.classCounts, s.anchorSeed(s.secrets.withRecords))
	if err != nil {
		return nil, err
	}
	return &wire.Enrol{
		Panel:       s.panel,
		Revision:    revision,
		Commitment:  s.Commitment,
		Records:     uint64(s.Records.Len()),
		ClassCounts: classCounts,
		Subgroups:   s.Subgroups,

		FeatureCommitments: s.featureCommitments,
	}, nil
}

// putOnScales commits to the features as integers, and returns them as models that are not proved see them.
// The records keep their own, by which an overlap with a set on other scales is found.
func (l Loader) putOnScales(ctx context.Context, s *Set) ([]float32, error) {
	asRead := len(s.tables)
	integers, values, err := s.rounded(l.scratch, !l.enrolling)
	if err != nil {
		return nil, err
	}
	defer s.Read()()
	e := &wire.Enrolment{Key: l.key.Public(), Commitment: s.Commitment, Records: uint64(s.Records.Len())}
	packs := &packFile{set: s, discards: l.enrolling, file: &tableFile{folder: l.scratch}}
	s.Integers, err = modelprover.NewTestSet(ctx, packs, l.consortium, s.Spec, e, integers, s.kinds, l.key.Derive("feature seed", l.consortium, []byte(s.panel)), l.cores)
	if err != nil {
		return nil, err
	}
	s.featureCommitments = s.Integers.FeatureCommitments()
	s.featuresHash = wire.Hash(s.featureCommitments)
	if l.enrolling {
		for _, f := range s.tables[asRead:] {
			_ = f.file.Truncate(0) // which frees its room at once
		}
		s.Integers, s.tables = nil, slices.Clone(s.tables[:asRead])
	}
	return values, nil
}
