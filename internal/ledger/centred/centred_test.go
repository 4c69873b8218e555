package centred

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/loss"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
)

// alone returns the losses of finalists with one bin each, and so of one patient.
func alone(each [][2]int64) Losses {
	return lists.Map(each, func(both [2]int64) [][2]int64 { return [][2]int64{both} })
}

// added returns what that patient adds to the totals.
func added(r Round, l Losses, truth int) []uint64 {
	outcomes := make([]uint16, r.Tables())
	r.Outcomes(l, make([]int32, r.Finalists), outcomes)
	return r.Sum(l, []int{truth}, outcomes, []int{0})
}

func TestTheIntegersAreThoseOfTheSimulation(t *testing.T) {
	var cases []struct {
		Top, Class  int
		Losses      [][2]int64
		Weighed     []uint64
		Sensitivity float64
	}
	file, err := os.ReadFile("testdata/vectors.json")
	if err != nil || json.Unmarshal(file, &cases) != nil || len(cases) == 0 {
		t.Fatal("no vectors", err)
	}
	for i, c := range cases {
		r, l := Round{len(c.Losses), 10_000, true, c.Top}, alone(c.Losses)
		if got := r.Class(l.Spreads(make([]int32, r.Finalists))); got != c.Class {
			t.Errorf("case %d has class %d, not %d", i, got, c.Class)
		}
		if got := added(r, l, 1); !slices.Equal(got, c.Weighed) {
			t.Errorf("case %d adds %v, not %v", i, got, c.Weighed)
		}
		if got := float64(r.Sensitivity()); got < c.Sensitivity || got >= c.Sensitivity+2 {
			t.Errorf("case %d has sensitivity %g, not %g", i, got, c.Sensitivity)
		}
	}
}

func TestAClassEndsAtItsCut(t *testing.T) {
	for _, r := range []Round{{Finalists: 2, Steps: loss.MinSteps}, {Finalists: 61, Steps: 10_000}, {Finalists: MaxFinalists, Steps: loss.MaxSteps}} {
		for class := range Classes - 1 {
			if at, above := r.Class([2]int64{r.Cut(class), 0}), r.Class([2]int64{0, r.Cut(class) + 1}); at != class || above != class+1 {
				t.Errorf("%v: the cut of class %d is in class %d, and one more in %d", r, class, at, above)
			}
		}
		widest := make([][2]int64, r.Finalists)
		for i := range r.Finalists / 2 {
			widest[i][0] = int64(r.Steps)
		}
		if spread, last := alone(widest).Spreads(make([]int32, r.Finalists))[0], r.Cut(Classes-1); spread > last || last >= 1<<62 {
			t.Errorf("%v: the widest spread is %d, and the last cut %d", r, spread, last)
		}
	}
}

func satisfies(s *tally.Statement, counts []uint64) bool {
	for _, c := range s.Constraints {
		sum := -c.Total
		for _, term := range c.Terms {
			sum += term.Coefficient * int64(counts[term.Index])
		}
		if sum != 0 {
			return false
		}
	}
	for i, count := range counts {
		if count > s.Bounds[i] {
			return false
		}
	}
	return len(counts) == len(s.Bounds)
}

// Half of the patients have the longest losses that there are, and each is replaced by its mirror image, which moves the sums the most.
func TestNoPatientMovesAReportByMoreThanTheSensitivity(t *testing.T) {
	const steps, records, withdrawals = 10_000, 101, 2
	random, closest := rand.New(rand.NewPCG(1, 2)), 0.0
	for range 20_000 {
		r := Round{[]int{2, 3, 10, 100}[random.IntN(4)], steps, random.IntN(10) > 0, random.IntN(Classes)}
		each, narrowing, isExtreme := make([][2]int64, r.Finalists), random.IntN(10), random.IntN(2) == 0
		for i := range each {
			own := random.Int64N(steps + 1)
			if isExtreme {
				own = steps * (own % 2)
			}
			each[i] = [2]int64{own >> narrowing, steps - own>>narrowing}
		}
		others := make([]uint64, r.Totals())
		for i := range others {
			most, _ := r.scale()
			others[i] = random.Uint64N((records - 1) * most)
		}
		statement, places := r.Statement(nil, records, withdrawals, privacy.MinStudySigma)
		decrypted := func(truth int, hasWithdrawn bool) []uint64 {
			own, gone := added(r, alone(each), truth), make([]uint64, r.Totals())
			if hasWithdrawn {
				copy(gone, own)
			}
			for i := range own {
				own[i] += others[i]
			}
			counts := r.Counts(own, gone, records, withdrawals)
			if !satisfies(statement, append(counts, make([]uint64, r.Totals())...)) {
				t.Fatalf("%v: true counts do not fit their statement", r)
			}
			return lists.Pick(counts, places)
		}
		before := decrypted(0, false)
		for _, after := range [][]uint64{decrypted(1, false), decrypted(0, true)} {
			squares := 0.0
			for i := range before {
				squares += math.Pow(float64(before[i])-float64(after[i]), 2)
			}
			closest = max(closest, math.Sqrt(squares)/float64(r.Sensitivity()))
		}
		if !slices.Equal(decrypted(0, true), decrypted(1, true)) {
			t.Fatalf("%v: a patient who has withdrawn still shows", r)
		}
	}
	if closest > 1 || closest < 0.99 {
		t.Errorf("the greatest move is %g of the sensitivity", closest)
	}
}

func TestEachDecryptedCountIsTiedToItsTotal(t *testing.T) {
	for _, r := range []Round{{3, 1000, false, 0}, {3, 1000, true, 9}} {
		for _, withdrawals := range []uint64{0, 10} {
			statement, _ := r.Statement(nil, 500, withdrawals, privacy.MinStudySigma)
			counts := append(r.Counts(slices.Repeat([]uint64{9}, r.Totals()), make([]uint64, r.Totals()), 500, withdrawals), make([]uint64, r.Totals())...)
			for i := range len(counts) - r.Totals() {
				counts[i]++
				if satisfies(statement, counts) {
					t.Errorf("%v with %d withdrawals: count %d is free", r, withdrawals, i)
				}
				counts[i]--
			}
			if !satisfies(statement, counts) {
				t.Errorf("%v with %d withdrawals: true counts do not fit", r, withdrawals)
			}
		}
	}
}

func TestTheTopClassIsThatOfASimpleVersion(t *testing.T) {
	const hospitals, unit = 7, privacy.StudyUnit
	random, r, seen := rand.New(rand.NewPCG(3, 4)), Round{Finalists: 60, Steps: 10_000}, map[int]bool{}
	for range 2000 {
		sigma, middle := 100+random.Uint32N(20_000), random.IntN(Classes)
		deviation, counts, records := float64(sigma)*math.Sqrt(hospitals), make([]int64, Classes), uint64(0)
		for class := range counts {
			patients := int64(1000 * random.Float64() * math.Exp(-math.Pow(float64(class-middle)/3, 2)))
			counts[class], records = patients*unit+int64(random.NormFloat64()*deviation), records+uint64(patients)
		}
		want, lost := -1, math.Inf(1)
		for lost > 0.05*float64(records) {
			want, lost = want+1, 0
			for class, count := range counts {
				if float64(count) >= 2*deviation {
					lost += float64(count) / unit * (1 - math.Pow(0.5, max(0, math.Ceil(float64(class-want)/4))))
				}
			}
		}
		top, weight := r.Choose(counts, sigma, hospitals, records)
		if top != want || float64(weight) != math.Ceil(float64(records)-lost) {
			t.Fatalf("the top class is %d with weight %d, and not %d with %g", top, weight, want, float64(records)-lost)
		}
		seen[top] = true
	}
	if len(seen) < Classes-4 {
		t.Errorf("only %d classes were chosen", len(seen))
	}
}

func TestNoiseCostsWhatItWasSizedFor(t *testing.T) {
	for _, r := range []Round{{60, 10_000, false, 0}, {60, 10_000, true, 12}, {MaxFinalists, loss.MaxSteps, true, Classes - 1}} {
		for _, hospitals := range []int{5, 7, 400} {
			const cost = 52_600_000
			sigma := r.Sigma(cost, hospitals)
			rho := math.Pow(float64(r.Sensitivity())/float64(sigma), 2) / 2 / float64(hospitals-1) * 1e9
			if got := r.Cost(sigma, hospitals); got > cost || r.Cost(sigma-1, hospitals) < cost || math.Abs(float64(got)-rho) > 1 {
				t.Errorf("%v at %d hospitals: σ = %d costs %d, and in floating point %g", r, hospitals, sigma, got, rho)
			}
		}
	}
	if cost := (Round{60, 10_000, true, 12}).Cost(1000, 1); cost != math.MaxUint64 {
		t.Errorf("one hospital's own sum costs %d", cost)
	}
}
