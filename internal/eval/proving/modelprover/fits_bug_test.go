package modelprover_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/compile"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Promise 58: a hospital that can enrol can send the proof for any admitted model. The model is 1,000 trees
// of depth 6, and the large hospital has the 50,000 records of an average one. A fix may refuse the submission or the enrolment.
func TestEveryTallyLeavesRoomForEveryHospitalThatOwesIt(t *testing.T) {
	const large = 50_000
	small, usual := slices.Repeat([]uint64{5600}, 5), slices.Repeat([]uint64{large}, 5)
	specOf := func(c *lt.Consortium, sample uint32) *wire.ChallengeSpec {
		spec := c.Spec("sepsis")
		spec.Inference, spec.MaxProofCost, spec.ProofSample = wire.Inference_INFERENCE_REQUIRED, 25_000_000, sample
		spec.Scales, spec.MaxModelBytes = []*wire.Scale{{Low: -8_000_000, High: 8_000_000, Decimals: 3}}, 16<<20
		return spec
	}
	m := lt.Must(prepare.InBins(specOf(lt.New(4), 0), forestOfOneFeature(1000, 6), nil)).Proved
	// Which counts a proof covers makes no difference to its size.
	circuit := lt.Must(inference.NewModel(form.Schema(specOf(lt.New(4), 0)), lt.Must(compile.Model(m.Integer)), nil))
	submit := func(c *lt.Consortium) {
		offer := &wire.OfferRef{Submission: c.Submission("ada", "sepsis", "forest", ledger.Day(c.At.TimeMs)), Proof: m.Due}
		c.Block(c.Vouches(c.Quorum(), &wire.Vouch{Offers: []*wire.OfferRef{offer}, ClockMs: c.At.TimeMs})...)
	}
	check := func(what string, c *lt.Consortium, hospital string) {
		for _, duty := range lt.Must(c.View().Hospital(hospital)).Duties {
			for _, number := range duty.Owed {
				f := lt.Must(c.View().Form(c.Tally(number), hospital))
				size, err := circuit.Size(int(f.Enrolment.Records), form.Strides(f.Tally.Sampling), inference.Padded)
				if err != nil || size.Bytes > wire.MaxReportBytes {
					t.Errorf("%s: %s owes tally %d a proof of %d bytes, and a report may have %d (%v)", what, hospital, number, size.Bytes, wire.MaxReportBytes, err)
				}
			}
		}
	}

	c := lt.New(4)
	c.Launch(specOf(c, 8000), small[:4], "ada")
	submit(c)
	c.Pass(c.HospitalMotion("late"))
	c.Block(c.Enrol("late", "sepsis", large, 0))
	check("the fifth hospital enrols after the first submission", c, "late")

	c = lt.New(4)
	spec := specOf(c, 8000)
	spec.ClosesMs, spec.FinalPatienceMs = c.At.TimeMs+60_000, spec.StallMs
	c.Launch(spec, small, "ada")
	submit(c)
	c.BlockAt(spec.ClosesMs, 0)
	c.Pass(c.HospitalMotion("late"))
	c.Block(c.EnrolFinal("late", "sepsis", large))
	check("a hospital enrols for a final that has begun", c, "late")

	c = lt.New(12)
	c.Launch(specOf(c, 0), usual, "ada")
	submit(c)
	check("every record is to be proved, and nobody is late", c, "h0")
}

func forestOfOneFeature(trees, depth int) []byte {
	random, forest := rand.New(rand.NewPCG(1, 2)), make([]onnx.Tree, trees)
	for i := range forest {
		for n := range 2<<depth - 1 {
			node := onnx.TreeNode{Weights: []float32{random.Float32() / float32(trees)}}
			if n < 1<<depth-1 {
				node = onnx.TreeNode{Threshold: random.Float32(), Left: 2*n + 1, Right: 2*n + 2}
			}
			forest[i] = append(forest[i], node)
		}
	}
	b := onnx.NewBuilder()
	_, scores := b.Forest(b.Input("x", onnx.DataType_FLOAT, 1), forest, 2, "NONE")
	b.Output(scores, onnx.DataType_FLOAT, 2)
	return b.Model().Bytes()
}
