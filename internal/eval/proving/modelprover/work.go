package modelprover

import (
	"runtime"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/inferenceprover"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Work estimates what a proof of inference costs its hospital. It follows from public facts and the kind of processor alone.
type Work struct {
	inferenceprover.Work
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
	// These are for each record and finalist of a step of a centred round, and for each of its tables.
	perDerivedBin, perDerivedTable = 60 * time.Nanosecond, 60 * time.Microsecond
	// An integer model's cost allows too little for loading records of over fittedFeatures. Each ten more take perTenFeatures beyond it.
	fittedFeatures, perTenFeatures = 32, 14 * time.Nanosecond
	// checkedInANanosecond is how many features pass through their checksum in that time.
	checkedInANanosecond = 4
)

// WorkOf returns the work of a report on so many records.
func WorkOf(m *proving.Model, records int, sampling *wire.Sampling) (Work, error) {
	return workOf(m, records, sampling, group.Accelerated())
}

func workOf(m *proving.Model, records int, sampling *wire.Sampling, accelerated bool) (Work, error) {
	work, err := inferenceprover.WorkOf(m.Circuit, records, form.Strides(sampling), m.Assigning(), accelerated)
	n := time.Duration(records)
	work.Commit.Serial += n * time.Duration(len(m.Program.Outcomes)) * perCount
	if m.Losses != nil { // a step's commitment begins with its enrolment, and its folding weighs every cell
		work.Stages[inferenceprover.Folding].Serial += time.Duration(len(m.Program.Outcomes)) * perDerivedTable
		work.Commit.Serial += n*time.Duration(m.Program.Features)*perDerivedBin + time.Duration(len(m.Program.Outcomes))*perDerivedTable
	}
	loading := time.Duration(max(m.Program.Features-fittedFeatures, 0)) * perTenFeatures / 10
	loading += time.Duration(m.Program.Features) / checkedInANanosecond
	evaluation := n * (m.Running() + loading)
	if most := m.Program.MostEvaluating; most > 0 && most < runtime.GOMAXPROCS(0) { // the other cores are idle
		evaluation = evaluation / time.Duration(most) * time.Duration(runtime.GOMAXPROCS(0))
	}
	return Work{work, evaluation}, err
}
