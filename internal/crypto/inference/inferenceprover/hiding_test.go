package inferenceprover

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/opening"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/tape"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
	"github.com/tallyboard/tallyboard/internal/crypto/transcript"
)

// sameChallenges ignores the messages. It counts the draws under each label.
type sameChallenges map[string]uint64

func (sameChallenges) Append(string, []byte) {}

func (drawn sameChallenges) Challenge(label string) *group.Scalar {
	t := transcript.New(label)
	t.AppendUint64("draw", drawn[label])
	drawn[label]++
	return t.Challenge(label)
}

func randomPoints(n int) []group.Point { return commitValues(scalars.Random(n)...) }

func sumOf(by []group.Scalar, points []group.Point) *group.Point {
	return new(group.Point).VarTimeMultiScalarMult(by, points[:len(by)])
}

// proveWithSameChallenges returns the messages of a proof, whose prover is changed after its first step.
func proveWithSameChallenges(s *inference.Statement, c *Commitment, randomness []group.Scalar, change func(*prover)) []byte {
	p := must(newProver(s, c, randomness, alone))
	p.out = tape.NewWriter(sameChallenges{})
	for n, step := range p.steps() {
		must(0, step())
		if n == 0 {
			change(p)
		}
	}
	return p.out.Proof()
}

// With the challenges fixed, a proof's scalars are an affine function of the prover's randomness.
// If its image is the whole space, they are uniform whatever the records are.
func TestTheScalarsOfAProofAreUniform(t *testing.T) {
	f := threeTables(t)
	f.Strides = inference.Strides{Front: 8, Rest: 16}
	s, randomness := f.statement(f.count(f.outcomes()), [32]byte{5})
	c, l := must(f.set.Commit(t.Context(), f.Subject, 1)), must(f.Layout())
	size := l.Messages()
	dimensions := func(change func(*prover)) int {
		sent := func() []group.Scalar {
			return scalars.Decode(proveWithSameChallenges(s, c, randomness, change)[32*size.Points:])
		}
		first, pivots := sent(), map[int][]group.Scalar{}
		for range size.Scalars + 2 {
			v := sent()
			scalars.AddScaled(v, scalar(-1), first)
			for i := range v {
				if pivots[i] != nil {
					scalars.AddScaled(v, scalars.Minus(&v[i]), pivots[i])
				} else if !scalars.VarTimeAreZero(v[i : i+1]) {
					pivots[i] = scalars.Scaled(new(group.Scalar).Invert(&v[i]), v)
					break
				}
			}
		}
		return len(pivots)
	}
	if got := dimensions(func(*prover) {}); got != size.Scalars {
		t.Errorf("%d scalars span %d dimensions", size.Scalars, got)
	}
	if testing.Short() {
		return
	}
	for _, pad := range []int{inference.ChunksPad, inference.LinkPad, inference.CountsPad, inference.PagesPad, inference.FirstSumcheckPad, l.Pads() - 5, l.Pads() - 4, l.Pads() - 3, l.Pads() - 2, l.Pads() - 1} {
		if got := dimensions(func(p *prover) { p.strip(p.PadStrip())[pad] = group.Scalar{} }); got != size.Scalars-1 {
			t.Errorf("without pad %d, %d scalars span %d dimensions", pad, size.Scalars, got)
		}
	}
}

// With the same challenges and the same pads, only its own blinder or nonce can make a point differ. Package opening tests the last ones.
func TestEveryPointIsBlinded(t *testing.T) {
	f := target(t)
	s, randomness := f.statement(f.count(f.outcomes()), [32]byte{})
	c, l := must(f.set.Commit(t.Context(), f.Subject, 1)), must(f.Layout())
	seen := map[[32]byte]bool{}
	see := func(what string, n int, value []byte) {
		if seen[[32]byte(value)] {
			t.Errorf("%s %d comes twice", what, n)
		}
		seen[[32]byte(value)] = true
	}
	for range 2 {
		proof := proveWithSameChallenges(s, c, randomness, func(p *prover) {
			for n, strip := range p.FirstStrips() {
				see("the blinder of point", n, p.blinders[strip].Bytes())
			}
			clear(p.f)
			clear(p.chunkPads)
			clear(p.pagePads)
		})
		for n := range l.Messages().Points {
			see("point", n, proof[32*n:])
		}
	}
}

// unopenable makes a statement whose enrolment, commitment and ciphertexts are random points, which nobody can open.
// It returns that commitment, and a verifier with the same challenges for any messages.
func unopenable(f *fixture) ([]group.Point, func(messages []byte) (*inference.Verifier, error)) {
	l := must(f.Layout())
	statement := &inference.Statement{Subject: f.Subject, Key: [32]byte(testKey.Bytes()), Ciphertexts: group.AppendPoints(nil, randomPoints(2*len(f.Model.Counts)))}
	statement.Enrolment = must(inference.ParseEnrolment(f.schema, l.Records, group.AppendPoints(nil, randomPoints(l.EnrolledPoints()))))
	outcomes := randomPoints(len(l.Pages))
	return outcomes, func(messages []byte) (*inference.Verifier, error) {
		v := must(inference.NewVerifier(inference.Item{Statement: statement, Proof: append(group.AppendPoints(nil, outcomes), messages...)}, false))
		v.In = must(tape.NewReader(sameChallenges{}, messages, nil, l.Messages()))
		return v, check(v)
	}
}

// This is the simulator of docs/reference/protocol/inference.md. It knows the challenges, and nothing secret.
func TestASimulatorNeedsNoRecords(t *testing.T) {
	for _, f := range []*fixture{target(t), threeTables(t)} {
		l := must(f.Layout())
		_, check := unopenable(f)
		points, uniform := randomPoints(l.Messages().Points), scalars.Random(l.Messages().Scalars)
		messages := func() []byte {
			w := tape.NewWriter(sameChallenges{})
			w.Points("", points...)
			w.Vector("", uniform)
			return w.Proof()
		}
		v, err := check(messages())
		if err == nil {
			t.Fatal("uniform messages passed")
		}
		v.X, v.Values, v.In = nil, [inference.Claims]group.Scalar{}, must(tape.NewReader(sameChallenges{}, messages(), nil, l.Messages()))

		// Each equation has a point that no other has: P's first value, T, and the three nonces.
		k := opening.Blocks(l.Width)
		_, ofFirst := firstWeights(k, sameChallenges{}.Challenge("x"))
		first := len(points) - opening.Size(l.Width, l.HalvesAnswer()).Points
		ofPages := first - 2*scalars.Variables(l.Strips()) - 1
		for n, e := range must(v.Equations()) {
			solved, by := &points[[]int{first, ofPages, ofPages - 3, ofPages - 2, ofPages - 1}[n]], scalar(1)
			if n == 0 {
				by = over(by, ofFirst)
			}
			solved.Sub(solved, sumOf([]group.Scalar{*by}, []group.Point{*e.Residue()}))
		}
		if _, err := check(messages()); err != nil {
			t.Error(err)
		}
	}
}
