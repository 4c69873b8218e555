package client_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/pairfile"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binfit"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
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

func withFinalBins(final *wire.Bins) *wire.Bins {
	return &wire.Bins{Edges: []float32{0.5}, Risks: []float32{0.2, 0.8}, Final: final}
}

func ownFinalBins(edge float32) *wire.Bins {
	return withFinalBins(&wire.Bins{Edges: []float32{edge, 0.5, 0.7}, Risks: []float32{0.1, 0.3, 0.6, 0.8}})
}

// scoresBins returns what a client makes of the bins that a score shows.
func scoresBins(c *lt.Consortium) *wire.Bins {
	spec := must(c.View().Challenge("sepsis")).Spec
	return withFinalBins(binfit.Resized(must(form.LayoutWith(spec, withFinalBins(nil))).Binning[0], target.Tables(form.InPhase(spec, true).Targets)[0]))
}

func withFinalOfMoreBins() *lt.Consortium {
	c := lt.New(4)
	spec := c.Spec("sepsis")
	spec.ClosesMs, spec.FinalPatienceMs, spec.Targets[0].Bins, spec.Targets[0].FinalBins = c.At.TimeMs+3_600_000, spec.StallMs, 2, 4
	c.Launch(spec, []uint64{10, 10, 10, 10, 10}, "ada", "bob")
	return c
}

func TestAModelIsFoundByItsScoresBinsAfterASetAsideANewKeyOrAnUpgrade(t *testing.T) {
	t.Parallel()
	// tallyOf is 0 for a refusal.
	tallyOf := func(members *withholding, name string, bins *wire.Bins) uint64 {
		var (
			team *client.Client
			key  *identity.Key
		)
		members.alone(func() { team, key = answeredBy(t, members.c, nil, members), members.c.Key(name) })
		status, err := team.Send(t.Context(), key, "sepsis", []byte("model"), bins, "")
		if err != nil {
			return 0
		}
		return status.Tally
	}
	c := withFinalOfMoreBins()
	members, shown := withholdingOn(c), scoresBins(c)
	got := []uint64{tallyOf(members, "ada", ownFinalBins(0.11)), tallyOf(members, "ada", ownFinalBins(0.13)), tallyOf(members, "ada", shown)}
	members.alone(func() {
		c.Pass(lt.SetAsideMotion(c.Tally(2).Id, wire.Grounds(1)))
		c.Pass(lt.RevocationMotion(c.Key("ada").Public(), c.Key("successor").Public()))
	})
	got = append(got, tallyOf(members, "successor", shown), tallyOf(members, "ada", shown), tallyOf(members, "bob", shown))
	for _, version := range []int{2, 3} {
		c := lt.Stored(version, "final-bins").Migrate()
		got = append(got, tallyOf(withholdingOn(c), "ada", scoresBins(c)))
	}
	if want := []uint64{1, 2, 2, 1, 0, 3, 2, 2}; !slices.Equal(got, want) {
		t.Errorf("the submissions are %v, and not %v", got, want)
	}
}

func TestSendingWithAScoresBinsReadsNoEarlierSubmission(t *testing.T) {
	t.Parallel()
	c := withFinalOfMoreBins()
	for model := range 10 {
		signed := c.SubmissionWith(ownFinalBins(0.11), "ada", "sepsis", fmt.Sprint(model), ledger.Day(c.At.TimeMs))
		c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Offers: []*wire.OfferRef{{Submission: signed}}, ClockMs: c.At.TimeMs})...)
	}
	members, asked := withholdingOn(c), map[string]bool{}
	members.pick = func(query *wire.Query) (*lt.Consortium, error) {
		asked[string(wire.Encode(query))] = true
		return c, nil
	}
	cl, key, bins := answeredBy(t, c, nil, members), c.Key("ada"), scoresBins(c)
	for model, want := range map[string]uint64{"0": 1, "new": 11} {
		got := must(cl.Send(t.Context(), key, "sepsis", []byte(model), bins, "")).Tally
		members.alone(func() {
			if got != want || len(asked) > 6 {
				t.Errorf("model %s is submission %d, after %d queries", model, got, len(asked))
			}
			clear(asked)
		})
	}
}
