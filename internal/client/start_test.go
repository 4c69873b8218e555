package client_test

import (
	"context"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// polling are members whose polls never end before a submission has come, and whose streams may lag.
type polling struct {
	*withholding
	watched   scripted
	submitted chan struct{} // or nil, if their polls end at once
}

func (p polling) Read(ctx context.Context, request *wire.ReadRequest) (*wire.StateProof, error) {
	if ctx.Value(isWatch{}) != nil {
		return p.watched.Read(ctx, request)
	}
	if p.submitted != nil {
		select {
		case <-p.submitted:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return p.withholding.Read(ctx, request)
}

func (p polling) Submit(ctx context.Context, sent *wire.SubmitRequest) (*wire.StateProof, error) {
	p.alone(func() {
		select {
		case <-p.submitted:
		default:
			close(p.submitted)
		}
	})
	return p.withholding.Submit(ctx, sent)
}

func TestASubmissionWaitsForNoPollBeforeItLeaves(t *testing.T) {
	c := lt.New(4)
	c.Launch(c.Spec("sepsis"), []uint64{10, 10, 10, 10, 10}, "ada")
	members, key := withholdingOn(c), c.Key("ada")
	cl := answeredBy(t, c, nil, polling{members, members.scripted, make(chan struct{})})
	if status, err := cl.Send(t.Context(), key, "sepsis", []byte("model"), binning.Waived(), ""); err != nil || status.Tally != 1 {
		t.Errorf("it was not saved: %v", err)
	}
}

func TestOldTermsRefuseNoModelThatThePresentOnesTake(t *testing.T) {
	c := lt.New(4)
	spec := c.Spec("sepsis")
	source, _, _ := threeForms(spec, 0.1)
	spec.MaxModelBytes, spec.Inference, spec.Scales, spec.MaxProofCost = uint32(len(source))-1, wire.Inference_INFERENCE_OFF, nil, 0
	c.Launch(spec, []uint64{10, 10, 10, 10, 10}, "ada")
	key, lagging := c.Key("ada"), withholdingOn(c.Clone())
	if _, err := answeredBy(t, c, nil, lagging).Convert(t.Context(), key, "sepsis", source); wire.ReasonOf(err) != wire.Reason_REASON_BAD_MODEL {
		t.Fatalf("a model that is too large gave %v", err)
	}
	c.Pass(&wire.Motion{To: &wire.Motion_AmendChallenge{AmendChallenge: &wire.Amendment{Challenge: "sepsis", Revision: 1, MaxModelBytes: 1 << 20}}})
	if _, err := answeredBy(t, c, nil, polling{withholding: withholdingOn(c), watched: lagging.scripted}).Convert(t.Context(), key, "sepsis", source); err != nil {
		t.Errorf("once the limit was raised, it gave %v", err)
	}
}
