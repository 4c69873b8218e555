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
