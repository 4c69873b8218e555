package cohort

import (
	"errors"
	"math/big"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// confirm carries out a leak's combination, as an attacker would.
func confirm(t rapid.TB, cohorts [][]int, leak *Leak) {
	t.Helper()
	var covered []int
	for h := range slices.Max(slices.Concat(cohorts...)) + 1 {
		sum := new(big.Rat)
		for i, weight := range leak.Weights {
			if slices.Contains(cohorts[i], h) {
				sum.Add(sum, weight)
			}
		}
		if sum.Sign() != 0 {
			covered = append(covered, h)
		}
	}
	if len(covered) == 0 || !slices.Equal(covered, leak.Hospitals) {
		t.Fatalf("the weights cover %v, not %v", covered, leak.Hospitals)
	}
}

func TestExposed(t *testing.T) {
	for _, c := range []struct {
		name    string
		k       int
		cohorts [][]int
		fewest  int // 0 for no leak
	}{
		{"nothing decrypted", 5, nil, 0},
		{"a small cohort", 5, [][]int{upTo(4)}, 4},
		{"a hospital named twice counts once", 3, [][]int{{0, 1, 1}}, 2},
		{"a near copy without one hospital", 5, [][]int{upTo(40), upTo(39)}, 1},
		{"whole cells", 5, [][]int{upTo(40), upTo(35), upTo(40)}, 0},
		{"a small class that cannot be isolated", 3, [][]int{{0, 1, 2, 3}, {3, 4, 5, 6}}, 0},
		{"no two differ by few, but three do", 3, [][]int{{0, 1, 2}, {3, 4, 5}, upTo(7)}, 1},
	} {
		leak, err := Exposed(c.cohorts, c.k)
		if err != nil || (leak == nil) != (c.fewest == 0) || leak != nil && len(leak.Hospitals) != c.fewest {
			t.Errorf("%s: got %v, %v", c.name, leak, err)
		} else if leak != nil {
			confirm(t, c.cohorts, leak)
		}
	}
}

// rank is that of the cohorts without the hospitals in the mask. The integers stay tiny.
func rank(cohorts [][]int, hospitals int, without uint) (rank int) {
	rows := make([][]int64, len(cohorts))
	for i, cohort := range cohorts {
		rows[i] = make([]int64, hospitals)
		for _, h := range cohort {
			rows[i][h] = int64(^without >> h & 1)
		}
	}
	for i, row := range rows {
		c := slices.IndexFunc(row, func(x int64) bool { return x != 0 })
		if c < 0 {
			continue
		}
		rank++
		for _, other := range rows[i+1:] {
			factor := other[c]
			for h := range other {
				other[h] = other[h]*row[c] - row[h]*factor
			}
		}
	}
	return rank
}

// A set of hospitals is exposed exactly when dropping their columns lowers the rank.
func TestExposedAgainstRanks(t *testing.T) {
	const hospitals = 8
	rapid.Check(t, func(t *rapid.T) {
		cohort := rapid.SliceOfNDistinct(rapid.IntRange(0, hospitals-1), 3, hospitals, rapid.ID)
		cohorts := rapid.SliceOfN(cohort, 1, 5).Draw(t, "cohorts")
		fewest := hospitals
		for set := range uint(1 << hospitals) {
			if rank(cohorts, hospitals, set) < rank(cohorts, hospitals, 0) {
				fewest = min(fewest, bits.OnesCount(set))
			}
		}
		if leak, err := Exposed(cohorts, fewest); leak != nil || err != nil {
			t.Fatalf("below %d: %v, %v", fewest, leak, err)
		}
		leak, err := Exposed(cohorts, hospitals+1)
		if leak == nil || len(leak.Hospitals) != fewest {
			t.Fatalf("got %v, %v, want %d hospitals", leak, err, fewest)
		}
		confirm(t, cohorts, leak)
	})
}

// Summing whoever reported gives cohorts far above K, and still leaks.
func TestKAloneLeaks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, absent := range []int{1, 4} {
		var cohorts [][]int
		for range 50 {
			cohorts = append(cohorts, random.Perm(40)[absent:])
		}
		leak, err := Exposed(cohorts, 5)
		if leak == nil {
			t.Fatalf("no leak with %d absent: %v", absent, err)
		}
		confirm(t, cohorts, leak)
	}
}

func TestUnfinishedSearchIsNeverCalledSafe(t *testing.T) {
	cohorts := [][]int{{0, 1, 2}, {3, 4, 5}, upTo(7)}
	for workLeft := range 100 {
		leak, err := exposed(cohorts, 3, workLeft)
		if (leak == nil) != errors.Is(err, ErrUndecided) || workLeft == 0 && leak != nil {
			t.Fatalf("with work for %d: %v, %v", workLeft, leak, err)
		}
	}
}
