package enrolment

import (
	"context"
	"errors"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAHospitalThatIsStoppingGivesUpOnASample(t *testing.T) {
	file, s := []byte("x\n1\n"), new(registrar)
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
