package target

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestRefusedTargets(t *testing.T) {
	nan, grid := float32(math.NaN()), []float32{1, 2}
	for says, targets := range map[string][]*wire.Target{
		"targets, not 0":           nil,
		"targets, not 33":          slices.Repeat([]*wire.Target{Numbered(2, 0)}, MaxTables+1),
		"make 33 tables":           {Numbered(MaxTables, 2)},
		"classes, not 1":           {Numbered(1, 0)},
		"classes, not 101":         {Numbered(MaxClasses+1, 0)},
		"0 to 128, not 3":          {Numbered(2, 3)},
		"0 to 128, not 130":        {Numbered(2, 130)},
		"0 to 128, not 4294967294": {Numbered(2, -2)},
		"0 to 64, not 66":          {Numbered(2, 66), Numbered(2, 2)},
		"0 to 64, not 68":          {Numbered(3, 68)},
		"default class":            {{Classes: []string{"a", "b"}, DefaultClass: 2}},
		"needs two classes":        {{Classes: []string{"a", "b", "c"}, Bins: 2, Threshold: 0.1}},
		"not for a time":           {{Classes: []string{"a", "b"}, Bins: 2, Grid: grid}},
		"2 to 128, not 0":          {{Grid: grid}},
		"2 to 128, not 129":        {{Grid: grid, Bins: 129}},
		"2 to 64, not 65":          {{Grid: grid, Bins: 65}, Numbered(2, 2)},
		"2 to 64, not 66":          {{Event: "died", Grid: grid, Bins: 66}},
		"not clipped or heaped":    {{Classes: []string{"a", "b"}, Heaped: true}},
		"values, not 0":            {{Event: "died", Bins: 2}},
		"cannot be negative":       {{Event: "died", Bins: 2, Grid: []float32{-1, 1}}},
		"value 2, which is 1":      {{Bins: 2, Grid: []float32{1, 1}}},
		"value 1, which is NaN":    {{Bins: 2, Grid: []float32{nan, 1}}},
		"value 2, which is 1e+30":  {{Bins: 2, Grid: []float32{0, 1e30}}},
		"0 for none, and not NaN":  {{Bins: 2, Grid: grid, Resolution: nan}},
		`"second": give 2 to 100 `: {Numbered(2, 2), {Label: "second"}},
	} {
		if err := Check(targets); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("want %q, got %v", says, err)
		}
	}
}

func TestTruths(t *testing.T) {
	grid := []float32{0, 1, 3}
	for x, want := range map[float32]int{0: 0, 0.5: 0, 0.51: 1, 1: 1, 2.1: 2, 3: 2, -0.1: -1, 3.1: -1, float32(math.NaN()): -1} {
		if got, inside := Nearest(grid, x); inside != (want >= 0) || got != max(want, 0) {
			t.Errorf("Nearest(%v) = %d, %v", x, got, inside)
		}
	}
	for time, interval := range map[float32]int{0: 0, 0.1: 1, 1: 1, 3: 2, 1e9: 3} {
		if censored, event := Outcome(&wire.Target{Grid: grid}, time, false), Outcome(&wire.Target{Grid: grid}, time, true); censored != 2*interval || event != censored+1 {
			t.Errorf("time %v has the rows %d and %d", time, censored, event)
		}
	}
}
