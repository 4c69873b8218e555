package inferenceprover

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/big"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyboard/tallyboard/internal/crypto/inference"
)

// within reports whether a count of successes is within four standard deviations of its mean.
func within(successes, trials int, chance float64) bool {
	mean := float64(trials) * chance
	return math.Abs(float64(successes)-mean) <= 4*math.Sqrt(mean*(1-chance))
}

// Each trial is a whole proof for another tally, whose coin follows from its digest.
func TestLiesAreCaughtAtTheRateOfTheTheory(t *testing.T) {
	const trials = 300
	every := func(first, step, n int) (places []int) {
		for i := range n {
			places = append(places, first+step*i)
		}
		return places
	}
	for name, c := range map[string]struct {
		places []int
		passes float64
	}{
		"scattered behind the front": {every(67, 16, 12), math.Pow(15.0/16, 12)},
		"scattered in the front":     {every(1, 4, 6), math.Pow(3.0/4, 6)},
		"together in one stride":     {every(80, 1, 12), 4.0 / 16},
		"a whole stride":             {every(4, 1, 4), 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, scene{records: 256, front: true, strides: inference.Strides{Front: 4, Rest: 16}, features: toyFeatures[:3]})
			outcomes, passed := f.outcomes(), 0
			for _, place := range c.places {
				record := f.set.recordAt[place]
				outcomes[record] = (outcomes[record] + 1) % 3
			}
			for trial := range trials {
				f.Context = fmt.Append(nil, "tally ", trial)
				digest := must(f.set.CommitTo(t.Context(), f.Subject, outcomes, 1)).Digest()
				item := f.report(t, outcomes, sha256.Sum256(digest[:]))
				hit := slices.ContainsFunc(must(item.Statement.Decode()).Places, func(place int32) bool { return slices.Contains(c.places, int(place)) })
				if err := inference.Verify(item.Statement, item.Proof); (err != nil) != hit {
					t.Fatalf("trial %d: a lie was sampled: %v, and the verdict is %v", trial, hit, err)
				}
				if !hit {
					passed++
				}
			}
			t.Logf("%d of %d passed, and the theory says %.1f", passed, trials, trials*c.passes)
			if !within(passed, trials, c.passes) {
				t.Fail()
			}
		})
	}
}

// A liar who knows the coin passes with all else false, so the coin must be for the commitment.
func TestOutcomesChosenAfterTheCoinHaveAnotherDigest(t *testing.T) {
	f := newFixture(t, scene{strides: inference.Strides{Front: 10, Rest: 10}})
	honest, outcomes := f.honest(t), f.outcomes()
	sample := must(honest.Statement.Decode()).Places
	for record := range outcomes {
		if !slices.Contains(sample, int32(record)) {
			outcomes[record] = 0
		}
	}
	lying := f.report(t, outcomes, honest.Statement.Coin)
	if err := inference.Verify(lying.Statement, lying.Proof); err != nil {
		t.Fatal("the sample depends on more than the coin: ", err)
	}
	if must(inference.Digest(f.Subject, lying.Proof)) == must(inference.Digest(f.Subject, honest.Proof)) {
		t.Error("the honest commitment's coin would serve for the false one")
	}
}

func TestEveryPlaceIsSampledEvenly(t *testing.T) {
	const trials = 20_000
	l := must(newFixture(t, scene{records: 101, front: true, strides: inference.Strides{Front: 3, Rest: 16}}).Layout())
	drawn := make([]int, l.Records)
	for trial := range trials {
		for _, place := range l.Draw(sha256.Sum256(fmt.Append(nil, trial))) {
			drawn[place]++
		}
	}
	for place, n := range drawn {
		// The front has 26 places. Each zone ends in a short stride.
		among := []int{3, 2, 16, 11}[slices.IndexFunc([]int{24, 26, 90, 101}, func(end int) bool { return place < end })]
		if !within(n, trials, 1/float64(among)) {
			t.Errorf("place %d was drawn %d times in %d, and is one of %d", place, n, trials, among)
		}
	}
}

func TestBoundHoldsAndIsTight(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		stride, seats := rapid.IntRange(2, 300).Draw(t, "stride"), rapid.IntRange(1, 60).Draw(t, "seats")
		absent, tries := rapid.IntRange(0, seats).Draw(t, "absent"), rapid.Uint64Min(1).Draw(t, "tries")
		// isSafe compares (1 − 1/stride)^lies with 1/odds, in exact integers.
		isSafe := func(lies uint64) bool {
			power := func(x int) *big.Int { return new(big.Int).Exp(big.NewInt(int64(x)), new(big.Int).SetUint64(lies), nil) }
			odds := new(big.Int).Binomial(int64(seats), int64(absent))
			odds.Mul(odds, new(big.Int).SetUint64(tries)).Mul(odds, big.NewInt(int64((absent+1)*(absent+2)))).Lsh(odds, 20)
			return odds.Mul(odds, power(stride-1)).Cmp(power(stride)) <= 0
		}
		if bound := inference.Bound(stride, seats, absent, tries); !isSafe(bound) || isSafe(bound*95/100-1) {
			t.Fatalf("the bound is %d", bound)
		}
	})
	if bound := inference.Bound(1, 40, 5, 600); bound != 0 {
		t.Errorf("an exact proof has the bound %d", bound)
	}
}

func TestStridesDrawNoMoreThanTheSample(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := inference.Schema{FrontPPM: rapid.IntRange(0, inference.MaxFrontPPM).Draw(t, "front")}
		records, sample := rapid.Uint64Range(1, inference.MaxStride).Draw(t, "records"), rapid.Uint64Range(2, 2*inference.MaxStride).Draw(t, "sample")
		strides, front := s.Strides(records, sample), uint64(s.Front(int(records)))
		drawn := inference.Ceil(front, uint64(strides.Front)) + inference.Ceil(records-front, uint64(strides.Rest))
		if drawn > sample || 4*drawn < min(sample, records) || strides.Front > strides.Rest || (strides == inference.Strides{Front: 1, Rest: 1}) != (sample >= records) {
			t.Fatalf("%+v draws %d", strides, drawn)
		}
	})
}

func TestAnExactProofCatchesOneOutcomeIn50000(t *testing.T) {
	f := newFixture(t, scene{records: 50_000, features: toyFeatures[:3]})
	outcomes := f.outcomes()
	honest := f.report(t, outcomes, [32]byte{})
	outcomes[49_999] = (outcomes[49_999] + 1) % 3
	if verdicts := inference.VerifyBatch([]inference.Item{honest, f.report(t, outcomes, [32]byte{})}); verdicts[0] != nil || verdicts[1] == nil {
		t.Errorf("the honest proof and the false one got %v", verdicts)
	}
}
