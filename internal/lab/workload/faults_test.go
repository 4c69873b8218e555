package workload

import (
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/lab/draw"
)

// TestVictimsDuringARun asks for each fault's victims as it starts, as a driver does.
func TestVictimsDuringARun(t *testing.T) {
	for _, name := range []string{"desk-faults.json", "rush-faults.json", "churn.json"} {
		w := load(t, name)
		for w.Seed = 0; w.Seed < 100; w.Seed++ {
			leaders := map[int][]int{}
			hit := make([][]int, len(w.Faults))
			for i, fault := range w.Faults {
				if fault.Who == Proposer {
					leaders[i] = draw.Stream(w.Seed, "leaders", i).Perm(w.Members)
				}
				victims, err := w.Victims(leaders)
				if err != nil {
					t.Fatal(err)
				}
				hit[i] = victims[i]
				if !slices.EqualFunc(hit[:i], victims[:i], slices.Equal) {
					t.Fatalf("%s, seed %d: the past changed from %v to %v", name, w.Seed, hit[:i], victims[:i])
				}
				checkVictims(t, w, hit[:i+1], leaders[i])
			}
		}
	}
}

// checkVictims checks the last of the faults that have started.
func checkVictims(t *testing.T, w *Workload, hit [][]int, leaders []int) {
	t.Helper()
	last := len(hit) - 1
	fault, victims := w.Faults[last], hit[last]
	var held []int
	for i, earlier := range w.Faults[:last] {
		if earlier.Who.IsHospital() == fault.Who.IsHospital() && earlier.At+*earlier.For > fault.At {
			held = append(held, hit[i]...)
		}
	}
	all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(held, victims))))
	if len(all) != len(held)+fault.Count ||
		fault.Who == LargestHospital && victims[0] != 0 ||
		fault.Who == Proposer && !slices.Contains(held, leaders[0]) && victims[0] != leaders[0] {
		t.Fatalf("%s, seed %d: fault %d hits %v while others hold %v and %v lead", w.Name, w.Seed, last, victims, held, leaders)
	}
}

func TestOverlappingFaultsNeedEnoughNodes(t *testing.T) {
	w := load(t, "smoke.json")
	w.Faults = []Fault{
		{At: 5, Who: Proposer, Count: 1, Do: Kill},
		{At: 0, For: new(Seconds(5)), Who: Member, Count: 4, Do: Pause},
	}
	mustDraw(t, w)
	w.Faults[1].For = nil
	if _, err := Draw(w); err == nil || !strings.Contains(err.Error(), "faults[0].count") {
		t.Errorf("five victims among four members: %v", err)
	}
}
