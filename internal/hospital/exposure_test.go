package hospital

import (
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestUnprovedModelsNeedTheOperatorsConsent(t *testing.T) {
	for number := range wire.Inference_name {
		spec := &wire.ChallengeSpec{Name: "sepsis", Inference: wire.Inference(number)}
		cfg := &Config{Limits: Limits{AllowExactCounts: true}, Challenges: []Challenge{{}, {Limits: Limits{AllowUnprovedModels: true}}}}
		err := cfg.joined()[0].allow(spec)
		if spec.Inference == wire.Inference_INFERENCE_REQUIRED {
			if err != nil {
				t.Errorf("a challenge that requires proofs is refused: %v", err)
			}
		} else if err == nil || !strings.Contains(err.Error(), "allow_unproved_models") || !strings.Contains(err.Error(), "signal") {
			t.Errorf("%v, with no consent: %v", spec.Inference, err)
		}
		if err := cfg.joined()[1].allow(spec); err != nil {
			t.Errorf("%v, with consent in its table: %v", spec.Inference, err)
		}
		cfg.AllowUnprovedModels = true
		if err := cfg.joined()[0].allow(spec); err != nil {
			t.Errorf("%v, with consent at the top: %v", spec.Inference, err)
		}
	}
}
