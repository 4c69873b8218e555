package client_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/pairfile"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// threeForms returns a model's ONNX file, and its integer model as version 2 wrote that and as it is today.
func threeForms(spec *wire.ChallengeSpec, slope float32) (source, old, today []byte) {
	b := onnx.NewBuilder()
	logit := b.Op("Mul", []string{b.Input("x", onnx.DataType_FLOAT, 1), b.Constant(onnx.NewTensor([]float32{slope}))})
	b.Output(b.Op("Sigmoid", []string{logit}), onnx.DataType_FLOAT, 1)
	source = b.Model().Bytes()
	spec.Scales, spec.Inference, spec.MaxProofCost = []*wire.Scale{{High: 100}}, wire.Inference_INFERENCE_REQUIRED, form.MaxProofCost
	m := must(prepare.Convert(spec, source))
	integer := *m.Integer
	copy(integer.Salt[:], wire.Digest("salt of an integer model", source))
	return source, integer.Bytes(), m.File
}

// F330
func TestAModelThatAnEarlierVersionSentCountsOnce(t *testing.T) {
	spec := lt.New(4).Spec("sepsis")
	source, old, today := threeForms(spec, 0.1)
	otherSource, otherOld, otherToday := threeForms(spec, 0.2)
	for name, test := range map[string]struct {
		rules      uint32
		old, today []byte
		sources    [][]byte
	}{
		"version 1": {1, source, today, [][]byte{source}},
		"version 2": {2, old, today, [][]byte{source}},
		"a pair":    {2, pairfile.Join(old, otherOld), pairfile.Join(today, otherToday), [][]byte{source, otherSource}},
	} {
		for _, sender := range []string{"ada", "successor"} {
			t.Run(fmt.Sprint(name, " from ", sender), func(t *testing.T) {
				t.Parallel()
				c, bins := lt.FoundedUnder(test.rules, 4), binning.Waived()
				bins.Pair = len(test.sources) > 1
				c.Launch(c.Spec("sepsis"), []uint64{10, 10, 10, 10, 10}, "ada")
				sent := &wire.Submission{Challenge: "sepsis", Model: wire.Hash(test.old), Bins: bins, Day: ledger.Day(c.At.TimeMs)}
				c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Offers: []*wire.OfferRef{{Submission: c.Key("ada").Sign(c.Trust.ID, sent)}}, ClockMs: c.At.TimeMs})...)
				key := c.Key(sender)
				if sender != "ada" {
					c.Pass(lt.RevocationMotion(c.Key("ada").Public(), key.Public()))
				}
				cl := answeredBy(t, c, nil, withholdingOn(c))
				again, err := cl.Send(t.Context(), key, "sepsis", test.today, bins, "", test.sources...)
				if sender == "ada" && (err != nil || again.Tally != 1 || !bytes.Equal(again.File, test.old)) {
					t.Errorf("it is not the earlier submission, with the file that checks its receipt: %v", err)
				}
				if sender != "ada" && wire.ReasonOf(err) != wire.Reason_REASON_CONFLICT {
					t.Errorf("a new key is not told of the earlier submission: %v", err)
				}
				if next := must(cl.Send(t.Context(), key, "sepsis", otherToday, binning.Waived(), "", otherSource)); next.Tally != 2 || !bytes.Equal(next.File, otherToday) {
					t.Errorf("another model is submission %d, or went in an earlier form", next.Tally)
				}
			})
		}
	}
}
