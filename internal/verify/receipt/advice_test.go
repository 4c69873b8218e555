package receipt_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

func TestAdviceOnAnotherModelNamesAFileThatWouldPass(t *testing.T) {
	otherThan := func(bins *wire.Bins, proof *wire.ProofDue) *receipt.Failure {
		signed := &wire.Signed{Payload: wire.Encode(&wire.Submission{Model: wire.Hash(nil), Bins: bins})}
		return &receipt.Failure{Step: "inference", Err: proving.CheckFile(&wire.Tally{Submission: signed, Proof: proof}, []byte("another"))}
	}
	for _, c := range []struct {
		failure     *receipt.Failure
		says, omits string
	}{
		{otherThan(nil, nil), "model export", "Fetch"},
		{otherThan(&wire.Bins{Pair: true}, new(wire.ProofDue)), "holds both", "very file"},
		{otherThan(&wire.Bins{Pair: true}, nil), "without a model", ".model"},
		{&receipt.Failure{Step: "file", Err: errors.New("another")}, "tallyboard train", "Fetch"},
	} {
		if advice := c.failure.Advice(); !c.failure.IsOtherModel() || !strings.Contains(advice, c.says) || strings.Contains(advice, c.omits) {
			t.Errorf("the advice should say %q, and not %q: %s", c.says, c.omits, advice)
		}
	}
}
