package scale

import (
	"math"
	"testing"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestRound(t *testing.T) {
	tenths, hundreds := &wire.Scale{Decimals: 1, Low: -10, High: 1200}, &wire.Scale{Decimals: -2, Low: 0, High: 20_000}
	for _, c := range []struct {
		scale  *wire.Scale
		value  float32
		want   int32
		inside bool
	}{
		{tenths, 36.6, 366, true},
		{tenths, 0.25, 2, true}, // ties go to the even integer
		{tenths, 0.75, 8, true},
		{tenths, -0.25, -2, true},
		{tenths, 120.04, 1200, true},
		{tenths, 120.06, 0, false},
		{tenths, -1.1, 0, false},
		{tenths, math.MaxFloat32, 0, false},
		{tenths, float32(math.NaN()), 0, false},
		{hundreds, 250_250, 2502, true},
		{hundreds, 250_350, 2504, true},
	} {
		if got, inside := Round(c.scale, c.value); got != c.want || inside != c.inside {
			t.Errorf("%v on %v gave %d, %t", c.value, c.scale, got, inside)
		}
	}
}

func TestScalesKeepAsManyDecimalsAsFit(t *testing.T) {
	for most, want := range map[float64]int32{1e-9: 12, 1: 6, 120: 4, 8000: 3, 8389: 2, 2e6: 0, 1e9: -3} {
		s, err := Finest(0, most)
		if err != nil || s.Decimals != want || Check(s) != nil {
			t.Fatalf("up to %v: %v, %v", most, s, err)
		}
		// A file that is written from a spec must give the same spec.
		if again, err := New(0, Value(s, s.High), int(s.Decimals)); err != nil || again.High != s.High {
			t.Errorf("%v came back as %v, %v", s, again, err)
		}
	}
}

func TestBadScalesAreRefused(t *testing.T) {
	for _, bounds := range [][2]float64{{0, 0}, {1, 0}, {0, 1e30}, {-1e30, 0}, {math.NaN(), 1}, {0, math.NaN()}, {0, math.Inf(1)}} {
		if s, err := Finest(bounds[0], bounds[1]); err == nil {
			t.Errorf("%v gave %v", bounds, s)
		}
	}
	for _, s := range []*wire.Scale{nil, {High: MaxInteger + 1}, {Low: math.MinInt32}, {High: 1, Decimals: 13}, {High: 1, Decimals: math.MinInt32}} {
		if Check(s) == nil {
			t.Errorf("%v passed", s)
		}
	}
}
