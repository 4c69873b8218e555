package hospital

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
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

func TestAHospitalThatIsStoppingGivesUpOnASample(t *testing.T) {
	file, s := []byte("x\n1\n"), new(site)
	spec := &wire.ChallengeSpec{Features: []string{"x"}, Targets: []*wire.Target{{Label: "y", Classes: []string{"no", "yes"}}}, Sample: ledger.SampleOf("sample.csv", file)}
	s.samples.Store(string(spec.Sample.Hash), file)
	ctx, stop := context.WithCancel(t.Context())
	if set, err := s.publicSample(ctx, spec); err != nil || set.Len() != 1 {
		t.Fatalf("while it runs, got %v and %v", set, err)
	}
	stop()
	if _, err := s.publicSample(ctx, spec); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}
