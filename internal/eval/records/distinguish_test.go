package records

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestDistinguishNamesTheColumnsThatGiveASiteAway(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	site := func(records int, quirk func(value float64) float64) *Set {
		s := new(Set)
		for column := range 20 {
			s.Schema.Features = append(s.Schema.Features, fmt.Sprint("x", column))
		}
		for i := range 20 * records {
			value := 100 + 15*random.NormFloat64()
			if i%20 == 7 {
				value = quirk(value)
			}
			s.Features = append(s.Features, float32(value))
		}
		return s
	}
	same := func(value float64) float64 { return value }
	sample := site(2000, same)
	for name, quirk := range map[string]func(float64) float64{
		"a test that is not run": func(float64) float64 { return 0 },
		"the usual value for it": func(float64) float64 { return 100.5 },
		"other units":            func(value float64) float64 { return value / 18 },
		"whole numbers":          math.Round,
		"a wider spread":         func(value float64) float64 { return 100 + 5*(value-100) },
	} {
		if d := Distinguish(site(500, quirk), sample); !d.Telling || !slices.Equal(d.Columns, []string{"x7"}) {
			t.Errorf("%s: %+v", name, d)
		}
	}
	for _, records := range []int{20, 50, 500, 5000} {
		for range 10 {
			if d := Distinguish(site(records, same), sample); d.Telling {
				t.Errorf("%d records like the sample's: %+v", records, d)
			}
		}
	}
	if d := Distinguish(site(19, same), sample); d != nil {
		t.Errorf("19 records gave %+v", d)
	}
}

// siteOf returns so many records, each value of which is a function of its column and of a normal number.
func siteOf(random *rand.Rand, records, columns int, value func(column int, normal float64) float64) *Set {
	s := new(Set)
	for column := range columns {
		s.Schema.Features = append(s.Schema.Features, fmt.Sprint("x", column))
	}
	for i := range records * columns {
		s.Features = append(s.Features, float32(value(i%columns, random.NormFloat64())))
	}
	return s
}

func usualValue(_ int, normal float64) float64 { return 100 + 15*normal }

// Among many columns, one will look telling by luck. A hospital that is told apart is refused, and with an unlucky sample all are.
func TestLuckTellsNoSiteFromASmallWideSample(t *testing.T) {
	random, told := rand.New(rand.NewPCG(1, 2)), 0
	for range 100 {
		if Distinguish(siteOf(random, 400, 300, usualValue), siteOf(random, 40, 300, usualValue)).Telling {
			told++
		}
	}
	if told > 1 {
		t.Errorf("%d of 100 sites were told from a sample of the same patients", told)
	}
}

// A model that recognises a third of a hospital's records reads its result from those.
func TestAQuirkInPartOfASitesRecordsIsTelling(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, quirk := range map[string]func(float64) float64{
		"a stand-in":      func(float64) float64 { return 0 },
		"a missing value": func(float64) float64 { return math.NaN() },
		"other units":     func(value float64) float64 { return value / 18 },
	} {
		for _, sizes := range [][2]int{{5000, 500}, {1000, 2000}} {
			site := siteOf(random, sizes[0], 20, func(column int, normal float64) float64 {
				if column == 7 && random.Float64() < 0.3 {
					return quirk(usualValue(column, normal))
				}
				return usualValue(column, normal)
			})
			if d := Distinguish(site, siteOf(random, sizes[1], 20, usualValue)); !d.Telling || !slices.Equal(d.Columns, []string{"x7"}) {
				t.Errorf("%s, with %v records: %+v", name, sizes, d)
			}
		}
	}
}

// Each site's patients are a third of a deviation older, differ a little in all else, and lack a test twice as often.
func TestSitesThatDifferMildlyAreNotTelling(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	values := func(shifts []float64, missing float64) func(int, float64) float64 {
		return func(column int, normal float64) float64 {
			if column == 1 && random.Float64() < missing {
				return math.NaN()
			}
			return math.Round(usualValue(column, normal+shifts[column]))
		}
	}
	for _, sizes := range [][2]int{{100, 100}, {5000, 100}, {100, 2000}, {5000, 2000}} {
		for range 10 {
			shifts := slices.Repeat([]float64{0.05}, 30)
			shifts[0] = 1.0 / 3
			if d := Distinguish(siteOf(random, sizes[0], 30, values(shifts, 0.2)), siteOf(random, sizes[1], 30, values(make([]float64, 30), 0.1))); d.Telling {
				t.Errorf("%v records: %+v", sizes, d)
			}
		}
	}
}
