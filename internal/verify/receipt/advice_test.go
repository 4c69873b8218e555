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
	otherThan := func(bins *wire.Bins) *receipt.Failure {
		signed := &wire.Signed{Payload: wire.Encode(&wire.Submission{Model: wire.Hash(nil), Bins: bins})}
		return &receipt.Failure{Step: "inference", Err: proving.CheckFile(&wire.Tally{Submission: signed}, []byte("another"))}
	}
	for _, c := range []struct {
		failure     *receipt.Failure
		says, omits string
	}{
		{otherThan(nil), "model export", "Fetch"},
		{otherThan(&wire.Bins{Pair: true}), "holds both", "very file"},
		{&receipt.Failure{Step: "file", Err: errors.New("another")}, "tallyboard train", "Fetch"},
	} {
		if advice := c.failure.Advice(); !c.failure.IsOtherModel() || !strings.Contains(advice, c.says) || strings.Contains(advice, c.omits) {
			t.Errorf("the advice should say %q, and not %q: %s", c.says, c.omits, advice)
		}
	}
}
