package scalars

import (
	"testing"

	"pgregory.net/rapid"
)

// Each step reads what earlier ones left, so values that are not fully reduced meet the largest coefficients.
func machineIsExact(t *rapid.T) {
	const cells = 6
	edges := []Scalar{{}, one, *Minus(&one), sixteenth, *Product(&sixteenth, &shrunk([]Limbs{{1}})[0]), *Product(Minus(&sixteenth), &shrunk([]Limbs{{1}})[0])}
	var m Machine
	m.Reserve(cells)
	var want [MachineLanes][]Scalar
	for lane := range want {
		want[lane] = FromBytes(rapid.SliceOfN(rapid.Byte(), 32*cells, 32*cells).Draw(t, "values"), 32)
		for c := range want[lane] {
			if rapid.Bool().Draw(t, "edge") {
				want[lane][c] = rapid.SampledFrom(edges).Draw(t, "value")
			}
		}
		want[lane][0] = one
		m.Set(0, lane, want[lane])
	}
	by := rapid.OneOf(rapid.SampledFrom([]int64{0, 1, -1, MaxMultiple, -MaxMultiple, 1 << 48, -1 << 48}), rapid.Int64Range(-MaxMultiple, MaxMultiple))
	for range 8 {
		to := rapid.IntRange(1, cells-1).Draw(t, "to")
		other := rapid.Map(rapid.IntRange(1, cells-1), func(n int) int { return (to + n) % cells })
		var terms []Multiple
		var pairs [][2]int
		for range rapid.IntRange(1, 4).Draw(t, "runs") {
			term, second := Multiple{other.Draw(t, "cell"), by.Draw(t, "by")}, other.Draw(t, "second")
			for range rapid.SampledFrom([]int{1, 2, 17, 63, 64, 255, 600}).Draw(t, "times") {
				terms, pairs = append(terms, term), append(pairs, [2]int{term.Cell, second})
			}
		}
		var sums Sums
		var dots Dots
		if rapid.Bool().Draw(t, "sum") {
			sums.Add(to, terms)
		} else {
			dots.Add(to, 0, pairs...)
		}
		m.RunSums(sums)
		m.RunDots(dots)
		for lane, v := range want {
			v[to] = Scalar{}
			for n, term := range terms {
				factor := v[pairs[n][1]]
				if sums != nil {
					factor = FromInt(term.By)
				}
				v[to].MultiplyAdd(&v[term.Cell], &factor, &v[to])
			}
			if m.Get(to, lane).Equal(&v[to]) != 1 {
				t.Fatalf("lane %d of cell %d is wrong", lane, to)
			}
		}
	}
}

func needMachine(t testing.TB) {
	if !HasMachine() {
		t.Skip("this processor has no AVX-512 IFMA")
	}
}

func TestAMachineIsExact(t *testing.T) {
	needMachine(t)
	rapid.Check(t, machineIsExact)
}

func FuzzMachine(f *testing.F) {
	needMachine(f)
	f.Fuzz(rapid.MakeFuzz(machineIsExact))
}
