package score_test

import (
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// A stride is rounded up, so the worst sizes are just over a multiple of the sample.
func TestTheDefaultSampleLetsUnderThreeInAThousandThrough(t *testing.T) {
	spec := &wire.ChallengeSpec{Targets: []*wire.Target{target.Numbered(2, 0)}, Inference: wire.Inference_INFERENCE_REQUIRED, ProofSample: uint32(challenge.DefaultProofSample)}
	for multiple := range uint64(300) {
		records := multiple*uint64(spec.ProofSample) + 1
		if share := score.OutlookOf(spec, records, nil).Misreported; share >= 0.003 {
			t.Errorf("of %d records, %.4f could be misreported", records, share)
		}
	}
}

func TestTheOutlookGivesTheSampleThatIsDrawn(t *testing.T) {
	spec := &wire.ChallengeSpec{Targets: []*wire.Target{target.Numbered(2, 0)}, Inference: wire.Inference_INFERENCE_REQUIRED, ProofSample: 14000}
	for records, want := range map[uint64]string{0: "about 14,000 records", 3000: "exactly", 15200: "about 7,600 records"} {
		if words := score.OutlookOf(spec, records, nil).Words; !strings.Contains(words, want) {
			t.Errorf("of %d records: %s", records, words)
		}
	}
}
