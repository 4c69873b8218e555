package inferenceprover

import (
	"context"
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/opening"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// attack is a forgery, and the reason for which it must be refused.
type attack struct {
	name   string
	cheats cheats
	want   error
	// fools is a verifier that the forgery must pass, which shows that the attack is real.
	fools mistake
}

// target has two pages behind its front, the second with padding, and several chunks of
// several records. The outcome of a record whose features are all least is 1.
func target(t testing.TB) *fixture {
	f := newFixture(t, scene{records: 200, front: true, strides: inference.Strides{Front: 2, Rest: 3}, program: toyProgram(toyFeatures[:4], 3, 1, 0), features: toyFeatures[:4]})
	if l := must(f.Layout()); len(l.Pages) != 3 || l.Run < 2 || l.Chunks < 2 {
		t.Fatalf("the layout has %d pages, and %d chunks of %d", len(l.Pages), l.Chunks, l.Run)
	}
	return f
}

// unsampled returns the last place of row 0 that is not in the sample.
func (f *forger) unsampled() int {
	place := f.Records - 1
	for slices.Contains(f.Places, int32(place)) || f.fixture.set.rows[place] != 0 {
		place--
	}
	return place
}

// recount moves a place from its true joint count to one that is this many further on.
func (f *forger) recount(place, by int) {
	add(&f.n[f.cellOf(place)], scalar(-1))
	add(&f.n[f.cellOf(place)+by], scalar(1))
}

// step returns a change, 1 or −1, that leaves the outcome of a place in range.
func (f *forger) step(place int) int {
	if f.outcomeOf(place) == 0 {
		return 1
	}
	return -1
}

// misreport changes a place's outcome in the commitment and in the counts.
func (f *forger) misreport(place, by int) {
	add(&f.outcomes[f.index(place)], scalar(int64(by)))
	f.recount(place, by)
}

// force also changes the outcome in the place's bits, which breaks a constraint.
func (f *forger) force(place, by int) {
	f.misreport(place, by)
	f.setBits(place, f.featuresOf(place), func(wires []int64) { wires[f.Model.Program.Outcomes[0].Wire] += int64(by) })
}

// pair returns two records of one chunk, whose outcomes are 0 and 1.
func (f *forger) pair() (zero, one int) {
	for k := range f.Chunks {
		with := map[int]int{}
		for i := range f.Run {
			with[f.outcomeOf(f.Place(k, i))] = f.Place(k, i)
		}
		if len(with) == f.Model.Outcomes(0) && k > 0 {
			return with[0], with[1]
		}
	}
	panic("no chunk has every outcome")
}

// gap returns by how much the reciprocals are short of what the joint counts give.
func (f *forger) gap() *group.Scalar {
	return minus(scalars.Dot(f.n, f.Reciprocals), scalars.Total(f.h))
}

// split adds up to the gap at two indices, with errors that cancel if the second weighs ratio.
func (f *forger) split(first, second int, ratio *group.Scalar) (firstError *group.Scalar) {
	a, b := f.difference(first), scalars.Product(ratio, f.difference(second))
	share := over(scalars.Product(f.gap(), b), minus(b, a))
	add(&f.h[first], share)
	add(&f.h[second], f.gap())
	return scalars.Product(share, a)
}

func (c cheats) and(more cheats) cheats {
	all := maps.Clone(c)
	maps.Copy(all, more)
	return all
}

var (
	// falseCounts has true outcomes, so every sample passes, but counts that are not their totals.
	falseCounts = cheats{"enrolment": func(f *forger) { f.recount(f.unsampled(), f.step(f.unsampled())) }}
	// falseReciprocal makes the reciprocals add up to those counts.
	falseReciprocal = falseCounts.and(cheats{"H": func(f *forger) { add(&f.h[0], f.gap()) }})
	// falseCiphertext has true joint counts too.
	falseCiphertext = cheats{"ciphertexts": func(f *forger) { add(&f.m[0], scalar(1)) }}
	// falseOutcome is consistent in everything but the circuit of one sampled record.
	falseOutcome = cheats{"enrolment": func(f *forger) { f.force(f.Place(1, 1), f.step(f.Place(1, 1))) }}
	// blamedOnBits moves that error from the gates' sumcheck to that of the bits.
	blamedOnBits = falseOutcome.and(cheats{"bits": func(f *forger) { f.spoil("bits", 0, scalars.Minus(&f.ofChunks)) }})
	// unlinked has true bits for a sampled record, and another outcome in its page.
	unlinked = cheats{"enrolment": func(f *forger) { f.misreport(f.Place(1, 1), f.step(f.Place(1, 1))) }}
)

var countAttacks = []attack{
	{name: "counts that are not the outcomes' totals", cheats: falseCounts, want: inference.ErrSumcheck},
	{name: "a ciphertext that is not the joint counts' sum", cheats: falseCiphertext, want: inference.ErrSumcheck},
	{name: "a response for another count than the ciphertexts'", want: inference.ErrCounts, cheats: falseCiphertext.and(cheats{
		"responses": func(f *forger) { f.spoil("responses", 0, f.shortfall()) },
	})},
	{name: "a response for another sum than the pages'", want: inference.ErrCounts, cheats: falseCounts.and(cheats{
		"responses": func(f *forger) { f.spoil("responses", 2, f.shortfall()) },
	})},
	{name: "a ciphertext whose halves have different randomness", want: inference.ErrCounts, cheats: cheats{"statement": func(f *forger) {
		f.ciphertexts[1].A.Add(&f.ciphertexts[1].A, testKey)
		f.statement.Ciphertexts = group.AppendCiphertexts(nil, f.ciphertexts)
	}}},
	{name: "a page's sum that absorbs the error", want: inference.ErrSumcheck, cheats: falseCounts.and(cheats{
		"D": func(f *forger) { add(&f.d[1], f.shortfall()) },
	})},
	{name: "a false reciprocal", cheats: falseReciprocal, want: inference.ErrSumcheck},
	{name: "a false reciprocal, with a false value of the pages' sums", want: inference.ErrPages, cheats: falseReciprocal.and(cheats{
		"pages": func(f *forger) { f.spoil("pages", 1, &f.unfolded) },
	})},
	{name: "a false reciprocal, with a false pad", want: inference.ErrOpening, cheats: falseReciprocal.and(cheats{
		"pages": func(f *forger) { f.spoil("pages", 0, scalars.Minus(&f.unfolded)) },
	})},
	{name: "a reciprocal in the padding", want: inference.ErrSumcheck, cheats: falseCounts.and(cheats{
		"H": func(f *forger) { add(&f.h[len(f.h)-1], f.gap()) },
	})},
	{name: "a record in the padding", want: inference.ErrSumcheck, cheats: cheats{
		"enrolment": func(f *forger) { add(&f.OfZone(f.n, 1)[0], scalar(1)) },
		"H":         func(f *forger) { f.h[len(f.h)-1].Invert(f.difference(len(f.h) - 1)) },
	}},
	{name: "a first place's error hidden in its page's sum", want: inference.ErrSumcheck, fools: mistake{fixed: "eta", at: 1}, cheats: falseReciprocal.and(cheats{
		"M": func(f *forger) { f.spoil("M", 0, minus(scalar(1), scalars.Product(&f.h[0], f.difference(0)))) },
		"D": func(f *forger) { f.d[0].Subtract(&f.d[0], &f.extra["M"][0]) },
	})},
	{name: "a first ciphertext's error hidden in the mask's link", want: inference.ErrSumcheck, fools: mistake{fixed: "rho", at: 1}, cheats: falseCiphertext.and(cheats{
		"M": func(f *forger) { f.spoil("M", 0, scalar(-1)) },
	})},
	{name: "an outcome that moves a record to the next row", want: inference.ErrSumcheck, fools: mistake{fixed: "zeta", at: 3}, cheats: cheats{
		"enrolment": func(f *forger) { f.misreport(f.unsampled(), 3) },
	}},
	{name: "a row that does not exist", want: inference.ErrSumcheck, cheats: cheats{"enrolment": func(f *forger) {
		f.rows[f.index(f.unsampled())] = *scalar(int64(f.Schema.Rows[0]))
		add(&f.n[f.cellOf(f.unsampled())], scalar(-1))
	}}},
	{name: "a rare record behind the front", want: inference.ErrSumcheck, cheats: cheats{"enrolment": func(f *forger) { f.hideRare(1) }}},
	{name: "a rare record behind the front, counted in it", want: inference.ErrSumcheck, fools: mistake{fixed: "X", at: 1 << 40}, cheats: cheats{
		"enrolment": func(f *forger) { f.hideRare(0) },
	}},
}

// hideRare makes a record behind the front rare, and counts it in the given zone.
func (f *forger) hideRare(zone int) {
	place, rare := f.unsampled(), f.Schema.Rare[0]
	f.rows[f.index(place)] = *scalar(int64(rare))
	add(&f.n[f.cellOf(place)], scalar(-1))
	add(&f.OfZone(f.n, zone)[rare*f.Model.Outcomes(0)+f.outcomeOf(place)], scalar(1))
}

var sampleAttacks = []attack{
	{name: "a sampled outcome that breaks a constraint", cheats: falseOutcome, want: inference.ErrSumcheck},
	{name: "a broken constraint, blamed on the bits", cheats: blamedOnBits, want: inference.ErrSumcheck},
	{name: "a broken constraint, with a false pad", want: inference.ErrOpening, cheats: falseOutcome.and(cheats{
		"linked": func(f *forger) { f.spoil("linked", 0, scalars.Minus(&f.unfolded)) },
	})},
	{name: "a sampled outcome that is not its page's", cheats: unlinked, want: inference.ErrSumcheck},
	{name: "a false value of the link", want: inference.ErrSumcheck, cheats: unlinked.and(cheats{"linked": func(f *forger) {
		weight := scalars.Product(&f.R[1], &f.Gamma.Expand(2)[1])
		f.spoil("linked", 1, scalars.Product(weight, scalars.Product(&f.Mix[f.Packs()], scalar(int64(f.step(f.Place(1, 1)))))))
	}})},
	{name: "another record in place of a sampled one", want: inference.ErrSumcheck, cheats: cheats{"enrolment": func(f *forger) {
		zero, one := f.pair()
		f.misreport(zero, 1)
		f.setBits(zero, f.featuresOf(one), nil)
	}}},
	{name: "bits that are not the committed ones", want: inference.ErrOpening, cheats: cheats{
		"C": func(f *forger) { f.w[0][f.entry(0, 1)] = *scalar(2) },
		"q": func(f *forger) { f.setBits(f.Place(0, 0), f.featuresOf(f.Place(0, 0)), nil) },
	}},
	{name: "a record of zeros, whose one is 0", want: inference.ErrSumcheck, cheats: cheats{"enrolment": func(f *forger) {
		place, least := f.Place(1, 1), []int32{-3, 0, -128, 7}
		f.setPacks(place, least)
		f.misreport(place, -f.outcomeOf(place))
		f.setBits(place, least, func(wires []int64) { clear(wires) })
	}}},
	{name: "a feature above its range", want: inference.ErrSumcheck, cheats: cheats{"enrolment": func(f *forger) { f.exceed(0, 1, 1) }}},
	{name: "a feature above its range, through a bit that is 2", want: inference.ErrSumcheck, fools: mistake{fixed: "y", at: 0}, cheats: cheats{
		"enrolment": func(f *forger) { f.exceed(0, 1, 2) },
	}},
	{name: "two records whose errors cancel", want: inference.ErrSumcheck, fools: mistake{fixed: "delta", at: 1}, cheats: cheats{"enrolment": func(f *forger) {
		zero, one := f.pair()
		f.force(zero, 1)
		f.force(one, -1)
	}}},
	{name: "two records that swap outcomes", want: inference.ErrSumcheck, fools: mistake{fixed: "gamma", at: 1}, cheats: cheats{"enrolment": func(f *forger) {
		zero, one := f.pair()
		f.misreport(zero, 1)
		f.misreport(one, -1)
	}}},
	{name: "a false left side of the bits, with the right product", cheats: blamedOnBits.and(cheats{fitting(inference.BitsLeft): nil}), want: inference.ErrSumcheck},
	{name: "a false right side of the bits, with the right product", cheats: blamedOnBits.and(cheats{fitting(inference.BitsRight): nil}), want: inference.ErrSumcheck},
	{name: "a false left side of the gates, with the right product", cheats: falseOutcome.and(cheats{fitting(inference.GatesLeft): nil}), want: inference.ErrSumcheck},
	{name: "a false right side of the gates, with the right product", cheats: falseOutcome.and(cheats{fitting(inference.GatesRight): nil}), want: inference.ErrSumcheck},
	{name: "a false left side of the pages, with the right product", cheats: falseReciprocal.and(cheats{fitting(inference.PagesLeft): nil}), want: inference.ErrSumcheck},
	{name: "a false right side of the pages, with the right product", cheats: falseReciprocal.and(cheats{fitting(inference.PagesRight): nil}), want: inference.ErrSumcheck},
}

// exceed enrols a sampled record whose first feature is 6 above its least, though its span
// is 5, and gives that feature these bits. They weigh 1, 2 and 2.
func (f *forger) exceed(bits ...int64) {
	place := f.Place(1, 1)
	features, outcome := f.featuresOf(place), make([]uint16, 1)
	features[0] = f.Schema.Features[0].Min + 6
	f.Model.Program.Evaluate(features, outcome)
	f.setPacks(place, features)
	f.misreport(place, int(outcome[0])-f.outcomeOf(place))
	f.setBits(place, features, func(wires []int64) { wires[circuit.Feature(0)] = 0 })
	f.atPlace(place, func(w []group.Scalar, i int) {
		for b, bit := range bits {
			w[f.entry(i, 1+b)] = *scalar(bit)
		}
	})
}

// orderAttacks each change a message after the challenges that should depend on it.
var orderAttacks = []attack{
	{name: "an outcome chosen after X", want: inference.ErrSumcheck, fools: mistake{unhashed: "commitment"}, cheats: falseCounts.and(cheats{"H": func(f *forger) {
		at, before := f.index(f.unsampled()), f.difference(f.index(f.unsampled()))
		add(&f.h[at], f.gap())
		add(&f.outcomes[at], minus(before, over(scalar(1), &f.h[at])))
		f.commitOutcomes()
	}})},
	{name: "joint counts chosen after X", want: inference.ErrSumcheck, fools: mistake{unhashed: "J"}, cheats: falseCounts.and(cheats{"H": func(f *forger) {
		// This change leaves the sums of both groupings as they are.
		change := make([]group.Scalar, len(f.n))
		for row, by := range []int64{1, -1, -1, 1} {
			change[row*f.Model.Outcomes(0)] = *scalar(by)
		}
		scalars.AddScaled(f.n, scalars.Minus(over(f.gap(), scalars.Dot(change, f.Reciprocals))), change)
		f.resend("J", 0, commitEach(f.n, f.Width)[0].Bytes())
	}})},
	{name: "ciphertexts chosen after their weights", want: inference.ErrSumcheck, fools: mistake{unhashed: "ciphertexts"}, cheats: cheats{"secrets": func(f *forger) {
		add(&f.m[0], &f.Rho[0])
		add(&f.m[1], scalar(-1))
		f.encrypt()
	}}},
	{name: "the mask's link chosen after the counts' weights", want: inference.ErrSumcheck, fools: mistake{unhashed: "M"}, cheats: falseCounts.and(cheats{"secrets": func(f *forger) {
		f.spoil("M", 0, f.shortfall())
		f.resend("M", 0, commitValues(f.extra["M"]...)[0].Bytes())
	}})},
	{name: "reciprocals chosen after the places' weights", want: inference.ErrSumcheck, fools: mistake{unhashed: "H"}, cheats: falseReciprocal.and(cheats{"T": func(f *forger) {
		f.h[0].Invert(f.difference(0))
		f.split(0, 1, f.Eta)
		f.resend("H", 0, commitEach(f.h, f.PageSize)[0].Bytes())
	}})},
	{name: "the pages' sums chosen after the places' weights", want: inference.ErrSumcheck, fools: mistake{unhashed: "D"}, cheats: falseCounts.and(cheats{
		"H": func(f *forger) { f.spoil("the first page's error", 0, f.split(0, f.PageSize, scalar(1))) },
		"T": func(f *forger) {
			moved := scalars.Product(f.Eta, &f.extra["the first page's error"][0])
			add(&f.d[0], moved)
			add(&f.d[1], scalars.Minus(moved))
			for p, d := range commitValues(f.d...) {
				f.resend("D", p, d.Bytes())
			}
		},
	})},
	{name: "a chunk's cross term chosen after its challenge", want: inference.ErrSumcheck, fools: mistake{unhashed: "q"}, cheats: falseOutcome.and(cheats{"late q": nil})},
	{name: "a page's cross term chosen after its challenge", want: inference.ErrSumcheck, fools: mistake{unhashed: "t"}, cheats: falseReciprocal.and(cheats{"late t": nil})},
}

var allAttacks = slices.Concat(countAttacks, sampleAttacks, orderAttacks)

func TestTheForgerPassesWhenItIsHonest(t *testing.T) {
	for _, f := range []*fixture{target(t), threeTables(t), newFixture(t, scene{records: 70, rows: 30, outcomes: 10, spare: 2000, strides: inference.Strides{Front: 7, Rest: 7}})} {
		item := forge(f, nil, mistake{})
		if err := inference.Verify(item.Statement, item.Proof); err != nil {
			t.Error(err)
		}
	}
}

func TestForgeriesAreRefused(t *testing.T) {
	f := target(t)
	refuse(t, f, allAttacks)
	refuse(t, target(t), openingAttacks)
}

func TestForgeriesOfAHalvedAnswerAreRefused(t *testing.T) {
	features := toyFeatures[:4]
	for spare, width := range map[int]int{2200: 1024, 16_000: 4096} {
		f := newFixture(t, scene{records: 200, front: true, strides: inference.Strides{Front: 2, Rest: 3}, program: toyProgram(features, 3, 1, spare), features: features})
		f.Format = inference.Halving
		if l := must(f.Layout()); l.Width != width || !l.HalvesAnswer() {
			t.Fatalf("the strips have %d entries", l.Width)
		}
		refuse(t, f, []attack{
			{name: "a false outcome", want: inference.ErrSumcheck, cheats: falseOutcome},
			{name: "a halving's point chosen after its challenge", want: inference.ErrSumcheck, fools: mistake{unhashed: "halves"}, cheats: falseOutcome.and(cheats{"late halves": nil})},
		})
	}
}

func TestForgeriesOfAWideWholeAnswerAreRefused(t *testing.T) {
	features := toyFeatures[:4]
	f := newFixture(t, scene{records: 400, front: true, strides: inference.Strides{Front: 2, Rest: 3}, program: toyProgram(features, 3, 1, 8000), features: features})
	if l := must(f.Layout()); l.Width < opening.WideStrip || l.HalvesAnswer() {
		t.Fatalf("the strips have %d entries", l.Width)
	}
	refuse(t, f, openingAttacks)
}

func refuse(t *testing.T, f *fixture, attacks []attack) {
	for _, a := range attacks {
		t.Run(a.name, func(t *testing.T) {
			t.Parallel()
			item, value := forgeWithValue(f, a.cheats, mistake{})
			if err := inference.Verify(item.Statement, item.Proof); !errors.Is(err, refusal(a.want)) {
				t.Errorf("got %v, want %v", err, a.want)
			}
			// The verifier cannot tell a false claim from a false commitment, but the forger can.
			v := must(inference.NewVerifier(item, false))
			must(v.Equations())
			if isFalse := v.Value.Equal(value) == 0; isFalse != (a.want == inference.ErrSumcheck) {
				t.Errorf("the claims are false: %v, and the flaw was to be: %v", isFalse, a.want)
			}
			if a.fools == (mistake{}) {
				return
			}
			item = forge(f, a.cheats, a.fools)
			if err := a.fools.verify(item); err != nil {
				t.Errorf("the attack does not even fool a verifier with the mistake %+v: %v", a.fools, err)
			}
			if inference.Verify(item.Statement, item.Proof) == nil {
				t.Errorf("the verifier makes the mistake %+v", a.fools)
			}
		})
	}
}

// moves each put a good proof beside a statement that differs in one part.
var moves = map[string]func(f *fixture, s *inference.Statement){
	"another context": func(_ *fixture, s *inference.Statement) { s.Context = []byte("tally 7, seat 4") },
	"another coin":    func(_ *fixture, s *inference.Statement) { s.Coin[31]++ },
	"another key":     func(_ *fixture, s *inference.Statement) { s.Key = [32]byte(group.Generator().Bytes()) },
	"another stride":  func(_ *fixture, s *inference.Statement) { s.Strides.Front++ },
	"two ciphertexts swapped": func(_ *fixture, s *inference.Statement) {
		s.Ciphertexts = slices.Concat(s.Ciphertexts[64:128], s.Ciphertexts[:64], s.Ciphertexts[128:])
	},
	"another model with the same circuit": func(f *fixture, s *inference.Statement) {
		p := *f.Model.Program
		p.Encoding = []byte("another")
		s.Model = must(inference.NewModel(f.schema, &p, f.Model.Counts))
	},
	"other counts": func(f *fixture, s *inference.Statement) {
		counts := slices.Clone(f.Model.Counts)
		counts[0], counts[1] = counts[1], counts[0]
		s.Model = must(inference.NewModel(f.schema, f.Model.Program, counts))
	},
	"another enrolment of the same records": func(f *fixture, s *inference.Statement) {
		s.Enrolment = must(Enrol(context.Background(), nil, f.schema, nil, f.features, f.rows, [32]byte{2}, 1)).Enrolment()
	},
	"a record fewer": func(f *fixture, s *inference.Statement) {
		s.Enrolment = must(inference.ParseEnrolment(f.schema, len(f.rows)-1, f.Enrolment.Bytes()))
	},
}

// The proof is exact and has no front, so neither the coin nor the front's stride moves its sample.
func TestAProofCannotBeMoved(t *testing.T) {
	f := newFixture(t, scene{})
	item := f.honest(t)
	inOther := *item.Statement
	inOther.Format = inference.Masked
	if inference.Verify(&inOther, item.Proof) == nil {
		t.Error("a proof passed in the other version")
	}
	for name, move := range moves {
		s := *item.Statement
		move(f, &s)
		if err := inference.Verify(&s, item.Proof); !errors.Is(err, refusal(inference.ErrSumcheck)) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestEveryValueOfAProofMatters(t *testing.T) {
	everyValueMatters(t, target(t).honest(t))
	old := readVectors(t)[1]
	everyValueMatters(t, must(old.item(old.Proofs[0])))
}

func everyValueMatters(t *testing.T, item inference.Item) {
	l, items := must(item.Statement.Layout()), []inference.Item{}
	points := len(l.Pages) + l.Messages().Points
	for n := range len(item.Proof) / 32 {
		other := group.RandomScalar().Bytes()
		if n < points {
			other = group.Generator().Bytes()
		}
		items = append(items, inference.Item{Statement: item.Statement, Proof: slices.Concat(item.Proof[:32*n], other, item.Proof[32*n+32:])})
	}
	verdicts := inference.VerifyBatch(append(items, item))
	if good := slices.Index(verdicts, nil); good != len(items) {
		t.Errorf("the first proof to pass is number %d, of %d", good, len(items))
	}
}
