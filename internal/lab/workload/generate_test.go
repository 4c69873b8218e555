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
