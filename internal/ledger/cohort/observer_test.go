package cohort

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestOneOfTwoLargeHospitalsIsNoCoverForTheOther(t *testing.T) {
	r := Rule{K: 5, Records: []uint64{50_000, 50_000, 300, 300, 300}}
	if r.CanForm(upTo(5)) {
		t.Error("the first can read the second's result")
	}
}

func drawSubgroup(t *rapid.T, records []uint64) (ranges []Range) {
	for _, all := range records {
		most := all - rapid.Uint64Range(0, all/2).Draw(t, "outside")
		ranges = append(ranges, Range{most - rapid.Uint64Range(0, most/3).Draw(t, "width"), most})
	}
	return ranges
}

func TestTheLimitOnCellsIsExact(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := Rule{K: 3, Records: rapid.SliceOfN(rapid.Uint64Range(1, 40), 3, 7).Draw(t, "records")}
		r.Subgroups = [][]Range{drawSubgroup(t, r.Records)}
		all, ranges := upTo(len(r.Records)), r.Subgroups[0]
		isOver := func(h int) bool {
			return slices.ContainsFunc(all, func(observer int) bool {
				var whole, least uint64
				for _, j := range r.without(slices.Clone(all), []int{h, observer}) {
					whole, least = whole+r.Records[j], least+ranges[j].Least
				}
				return r.Records[h] > 3*whole || ranges[h].Most > 3*least
			})
		}
		over := slices.ContainsFunc(all, isOver)
		if heaviest, _ := r.Heaviest(all); r.CanForm(all) == over || over != isOver(heaviest) {
			t.Fatalf("over the limit: %v, can form: %v, heaviest: %d", over, r.CanForm(all), heaviest)
		}
	})
}

func TestNoHospitalCanSubtractItsWayPastTheLimit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		spread := rapid.OneOf(rapid.Uint64Range(20, 100), rapid.Uint64Range(20, 1000))
		r := Rule{K: 5, Records: rapid.SliceOfN(spread, 12, 22).Draw(t, "records")}
		if rapid.Bool().Draw(t, "has a subgroup") {
			r.Subgroups = [][]Range{drawSubgroup(t, r.Records)}
		}
		cell := r.NewCell(upTo(len(r.Records)), true)
		if cell == nil {
			return
		}
		history, sums := History{Cells: [][]int{cell}}, [][]int{cell}
		for range 8 {
			present := allBut(rapid.SliceOfN(rapid.SampledFrom(cell), 1, 2).Draw(t, "absent")...)
			history, _ = r.PatchAhead(history, present)
			var sum []int
			sum, history, _ = r.Choose(history, present)
			sums = append(sums, sum)
		}
		sums = slices.Concat(sums, history.Cells, history.Patches)
		for _, m := range measuresOf(r, sums) {
			if exposed := m.exposedBy(sums...); exposed != nil {
				t.Fatalf("another hospital can read %v in %v", exposed, history)
			}
		}
	})
}

func measuresOf(r Rule, sums [][]int) []Measure {
	measures := []Measure{{Sums: sums}}
	for _, n := range r.Records {
		measures[0].Sizes = append(measures[0].Sizes, Range{n, n})
	}
	for _, ranges := range r.Subgroups {
		measures = append(measures, Measure{Sizes: ranges, Sums: sums})
	}
	return measures
}
