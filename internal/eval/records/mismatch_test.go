package records

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestOnlyAnEmptyColumnOrAnotherUnitIsAMismatch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	normal := func(mean, spread float64) func() float64 {
		return func() float64 { return mean + spread*random.NormFloat64() }
	}
	always := func(value float64) func() float64 { return func() float64 { return value } }
	mostly := func(value float64, otherwise func() float64) func() float64 {
		return func() float64 {
			if random.IntN(10) > 0 {
				return value
			}
			return otherwise()
		}
	}
	column := func(n int, draw func() float64) *Set {
		if draw == nil {
			return nil
		}
		set := &Set{Schema: Schema{Features: []string{"x"}}}
		for range n {
			set.Features = append(set.Features, float32(draw()))
		}
		return set
	}
	flags := func() float64 { return float64(random.IntN(2)) }
	kilograms, sex := normal(78, 16), func() float64 { return float64(1 + random.IntN(2)) }
	for name, c := range map[string]struct {
		site, sample func() float64
		want         string
	}{
		"pounds":                       {normal(172, 35), kilograms, "another unit"},
		"Fahrenheit":                   {normal(99, 1), normal(37, 0.6), "another unit"},
		"metres":                       {normal(1.7, 0.1), normal(170, 10), "another unit"},
		"around zero":                  {normal(2000, 900), func() float64 { return math.Round(random.NormFloat64()) }, "another unit"},
		"mostly a stand-in":            {mostly(-999, kilograms), kilograms, "another unit"},
		"empty":                        {always(math.NaN()), kilograms, "is empty"},
		"empty, with no sample":        {always(math.NaN()), nil, "is empty"},
		"zeros":                        {always(0), kilograms, "0 throughout"},
		"filled with the mean":         {always(78), kilograms, "78 throughout"},
		"decisions for risks":          {flags, random.Float64, "in place of risks"},
		"a share that is mostly 0":     {mostly(0, always(1)), mostly(0, random.Float64), ""},
		"a low count":                  {flags, func() float64 { return float64(random.IntN(5)) }, ""},
		"heavier patients":             {normal(105, 20), kilograms, ""},
		"rounded":                      {func() float64 { return math.Round(kilograms()/5) * 5 }, kilograms, ""},
		"later years":                  {normal(2026, 1), normal(2015, 1), ""},
		"one sex":                      {always(2), sex, ""},
		"a count that is mostly 0":     {always(0), mostly(0, kilograms), ""},
		"a test that few patients get": {always(math.NaN()), mostly(math.NaN(), kilograms), ""},
		"no sample":                    {normal(172, 35), nil, ""},
	} {
		*random = *rand.New(rand.NewPCG(1, 2)) // so that no draw depends on the map's order
		for _, size := range []int{50, 2000} {
			found := Mismatches(column(size, c.site), column(size, c.sample))
			if (len(found) > 0) != (c.want != "") || (len(found) > 0 && !strings.Contains(found[0].Reason, c.want)) {
				t.Errorf("%s, with %d records, gives %v", name, size, found)
			}
		}
	}
}
