package workload

import (
	"encoding/json"
	"slices"
	"testing"
)

func TestGeneratedWorkloadsArePlayableAndWithinF(t *testing.T) {
	seen, proving, training := map[Action]bool{}, 0, 0
	for seed := range int64(300) {
		file, _ := json.Marshal(Generate(seed))
		w, err := Parse(file)
		if err == nil {
			_, err = Draw(w)
		}
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		training += len(w.Training)
		if w.Challenges[0].ProveInference || w.Challenges[1].ProveInference {
			proving++
		}
		sampledWithNoise := slices.ContainsFunc(w.Challenges, func(c Challenge) bool { return c.Sample > 0 && c.Noise })
		for _, f := range w.Faults {
			seen[f.Do] = seen[f.Do] || sampledWithNoise
			hit := 0
			for _, other := range w.Faults {
				if !other.Who.IsHospital() && other.At <= f.At && f.At.Duration() < other.End() {
					hit += other.Count
				}
			}
			outage := hit == f.Count && slices.Contains([]Action{Kill, Pause, Cut}, f.Do)
			if !f.Who.IsHospital() && hit > (w.Members-1)/3 && !outage {
				t.Errorf("seed %d: %d of %d members are at fault at %v s", seed, hit, w.Members, f.At)
			}
		}
	}
	if proving == 0 || training == 0 {
		t.Errorf("%d seeds prove inference, and %d train", proving, training)
	}
	for _, action := range slices.Concat(anyNode, memberLies, hospitalLies, inferenceLies) {
		if !seen[action] {
			t.Errorf("no seed has %s together with noise and proofs on a sample", action)
		}
	}
}

func TestGeneratedAttacksOnConsensusArePlayableAndWithinF(t *testing.T) {
	sizes := map[int]bool{}
	for seed := range int64(100) {
		file, _ := json.Marshal(GenerateDerailing(seed))
		w, err := Parse(file)
		if err == nil {
			_, err = Draw(w)
		}
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for _, f := range w.Faults {
			sizes[w.Members] = sizes[w.Members] || f.Do == Derail
			hit := 0
			for _, other := range w.Faults {
				if !other.Who.IsHospital() && other.At <= f.At && f.At.Duration() < other.End() {
					hit += other.Count
				}
			}
			if outage := hit == f.Count && f.Do == Kill; !f.Who.IsHospital() && hit > (w.Members-1)/3 && !outage {
				t.Errorf("seed %d: %d of %d members are at fault at %v s", seed, hit, w.Members, f.At)
			}
		}
		if slices.ContainsFunc(Generate(seed).Faults, func(f Fault) bool { return f.Do == Derail }) {
			t.Errorf("seed %d of the first family has changed", seed)
		}
	}
	if !sizes[4] || !sizes[12] || !sizes[22] {
		t.Errorf("consensus is attacked among %v members", sizes)
	}
}

func TestGeneratedChangesArePlayableAndMeetEveryFault(t *testing.T) {
	seen, losses, recoveries := map[Action]bool{}, map[Loss]bool{}, 0
	for seed := range int64(200) {
		file, _ := json.Marshal(GenerateChanging(seed))
		w, err := Parse(file)
		if err == nil {
			_, err = Draw(w)
		}
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for i, roster := range w.Rosters()[1:] {
			if len(roster) != w.Resizes[i].To || slices.Max(roster) >= w.AllMembers() {
				t.Errorf("seed %d: %v gives the roster %v", seed, w.Resizes[i], roster)
			}
		}
		losses[w.Challenges[1].Loss] = true
		for _, f := range w.Faults {
			seen[f.Do] = seen[f.Do] || (w.Challenges[1].Sample > 0 && w.Challenges[1].Loss != "" && w.Network != Network{})
			if f.Who == Member && f.Do == Wipe && f.Count > (w.FewestMembers()-1)/3 {
				recoveries++
			}
		}
	}
	if len(losses) != 4 || recoveries == 0 {
		t.Errorf("the losses are %v, and %d seeds may need a recovery", losses, recoveries)
	}
	for _, action := range slices.Concat(anyNode, memberLies, hospitalLies, inferenceLies) {
		if !seen[action] {
			t.Errorf("no seed has %s together with a loss, narrow lines and proofs on a sample", action)
		}
	}
}
