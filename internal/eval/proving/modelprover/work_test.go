package modelprover

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/inference/inferenceprover"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A value was measured to take 2 ns to load, and a cell 4 µs for each page. A proof that misses its slot is no longer hidden by it.
func TestWorkAllowsForWideRecordsAndLargeTables(t *testing.T) {
	const records, pages, features, classes = 100_000, 49, 200, 24
	m := modelOfSize(t, &wire.ChallengeSpec{
		Inference: wire.Inference_INFERENCE_REQUIRED, Features: make([]string, features), Targets: []*wire.Target{target.Numbered(classes, 0)},
		Scales: slices.Repeat([]*wire.Scale{{Low: -scale.MaxInteger, High: scale.MaxInteger}}, features),
	}, 100)
	m.Counted = &intmodel.Model{Features: make([]intmodel.Range, features)}
	work := must(workOf(m, records, &wire.Sampling{Stride: records, RareStride: records}, true))
	if least := records * features * 18 / 10 * time.Nanosecond; work.Evaluation < least {
		t.Errorf("it allows %v for records that take over %v to load", work.Evaluation, least)
	}
	if least := pages * classes * classes * 4 * time.Microsecond; work.Stages[inferenceprover.Committing].Total() < least {
		t.Errorf("it allows %v for a proof whose cells take %v", work.Stages[inferenceprover.Committing].Total(), least)
	}
}

// Without AVX2 a rehearsal takes 12 times its estimate, and a slot has a fifth more. The table is as large as a number's usual one.
func TestALargeTableStallsNoHospitalWithoutAnAccelerator(t *testing.T) {
	const slowness, stall = 14, time.Minute
	spec := &wire.ChallengeSpec{
		Inference: wire.Inference_INFERENCE_REQUIRED, Features: make([]string, 1), Targets: []*wire.Target{target.Numbered(34, 0)},
		Scales: []*wire.Scale{{Low: -scale.MaxInteger, High: scale.MaxInteger}},
	}
	m := modelOfSize(t, spec, 100)
	m.Counted = &intmodel.Model{Features: make([]intmodel.Range, 1)}
	work := must(workOf(m, ledger.MaxProvedRecords, form.SamplingFor(spec, ledger.MaxProvedRecords, 1000), false))
	if slots := slowness * work.Total(); slots > stall {
		t.Errorf("its slots take one core %v", slots)
	}
}
