package proving

import (
	"sort"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// size is the circuit's, with the time to work out each sampled record's values.
func (m *Model) size(records int, strides inference.Strides) (inference.Size, error) {
	const perOperation = 2 * time.Nanosecond
	size, err := m.Circuit.Size(records, strides, m.vouchedIn)
	size.Prove += time.Duration(size.Sampled) * time.Duration(m.operations) * perOperation
	return size, err
}

func (m *Model) ciphertexts(records int) int {
	if m.Layout.PerRecord {
		return m.Layout.BeforeLanes() + min(records, form.MaxProvedCiphertexts) + m.Layout.AfterLanes()
	}
	return m.Layout.BeforeLanes() + m.Layout.Lanes + m.Layout.AfterLanes()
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

// CostPerRecord returns about the nanoseconds that one core takes to prove one record, given how many fit in a proof.
func (m *Model) CostPerRecord(most int) uint64 {
	records := min(costRecords, most)
	size, _ := m.size(records, exact) // so many fit
	return max(uint64(size.Commit+size.Prove)/uint64(records), 1)
}

// RoomForLargest is about the fewest records that one hospital's report has room for, whatever the model.
const RoomForLargest = 1500

// MostRecords returns on how many records one hospital's report can prove m, or 0 if on none. It leaves
// room for what the largest test set adds to a proof whatever its sample, and for a sample that is rounded up.
func (m *Model) MostRecords() int {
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
