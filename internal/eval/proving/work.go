package proving

import (
	"runtime"
	"sort"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Work estimates what a proof of inference costs its hospital. It follows from public facts and the kind of processor alone.
type Work struct {
	inference.Work
	// Evaluation runs the integer model on every record, before the commitment. Cores can share it, and it does no arithmetic in the group.
	Evaluation time.Duration
}

// On returns how long it all takes so many cores.
func (w Work) On(cores int) time.Duration {
	total := w.Evaluation/time.Duration(cores) + w.Commit.On(cores)
	for _, stage := range w.Stages {
		total += stage.On(cores)
	}
	return total
}

// Total returns how long it takes one core.
func (w Work) Total() time.Duration { return w.On(1) }

const (
	// perCount is for each record in each table.
	perCount = 5 * time.Nanosecond
	// An integer model's cost allows too little for loading records of over fittedFeatures. Each ten more take perTenFeatures beyond it.
	fittedFeatures, perTenFeatures = 32, 14 * time.Nanosecond
)

// Work returns the work of a report on so many records.
func (m *Model) Work(records int, sampling *wire.Sampling) (Work, error) {
	return m.work(records, sampling, group.Accelerated())
}

func (m *Model) work(records int, sampling *wire.Sampling, accelerated bool) (Work, error) {
	work, err := m.circuit.Work(records, ledger.Strides(sampling), m.assigning(), accelerated)
	n := time.Duration(records)
	work.Commit.Serial += n * time.Duration(len(m.layout.Tables)) * perCount
	loading := time.Duration(max(len(m.counted.Features)-fittedFeatures, 0)) * perTenFeatures / 10
	evaluation := n * (m.running() + loading)
	if most := m.program.MostEvaluating; most > 0 && most < runtime.GOMAXPROCS(0) { // the other cores are idle
		evaluation = evaluation / time.Duration(most) * time.Duration(runtime.GOMAXPROCS(0))
	}
	return Work{work, evaluation}, err
}

// size is the circuit's, with the time to work out each sampled record's values.
func (m *Model) size(records int, strides inference.Strides) (inference.Size, error) {
	const perOperation = 2 * time.Nanosecond
	size, err := m.circuit.Size(records, strides)
	size.Prove += time.Duration(size.Sampled) * time.Duration(m.operations) * perOperation
	return size, err
}

func (m *Model) ciphertexts(records int) int {
	if m.layout.PerRecord {
		return m.layout.BeforeLanes() + min(records, ledger.MaxProvedCiphertexts) + m.layout.AfterLanes()
	}
	return m.layout.BeforeLanes() + m.layout.Lanes + m.layout.AfterLanes()
}

const (
	// longestProof is the most that one report may take one core to prove.
	longestProof = 10 * time.Minute
	// mostInOneProof bounds the records that one report proves. No set has more pages than one of this size, so none adds more to a proof.
	mostInOneProof = 1 << 22
	// costRecords is the size of the exact proof from which the cost of one record is taken.
	costRecords = 4096
	// Beside its proof of inference, a report has its ciphertexts with their row proof, a coin and a signature.
	bytesPerCiphertext, otherBytes = 96, 64 << 10
)

var exact = inference.Strides{Front: 1, Rest: 1}

// costPerRecord returns about the nanoseconds that one core takes to prove one record, given how many fit in a proof.
func (m *Model) costPerRecord(most int) uint64 {
	records := min(costRecords, most)
	size, _ := m.size(records, exact) // so many fit
	return max(uint64(size.Commit+size.Prove)/uint64(records), 1)
}

// RoomForLargest is about the fewest records that one hospital's report has room for, whatever the model.
const RoomForLargest = 1500

// mostRecords returns on how many records one hospital's report can prove m, or 0 if on none. It leaves
// room for what the largest test set adds to a proof whatever its sample, and for a sample that is rounded up.
func (m *Model) mostRecords() int {
	fixed, err := m.size(mostInOneProof, inference.Strides{Front: mostInOneProof, Rest: mostInOneProof})
	if err != nil {
		return 0
	}
	room := (wire.MaxReportBytes - otherBytes - bytesPerCiphertext*m.ciphertexts(mostInOneProof) - fixed.Bytes) * 9 / 10
	return sort.Search(mostInOneProof, func(records int) bool {
		size, err := m.size(records+1, exact)
		return err != nil || size.Bytes > room || size.Prove > longestProof
	})
}
