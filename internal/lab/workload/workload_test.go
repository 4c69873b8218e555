package workload

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"
	"time"
)

const everyKey = `{
"name": "n", "about": "a", "seed": -7, "members": 4, "threshold": 3,
"hospitals": {"count": 10, "records": 1000, "size_skew": 0.5},
"teams": {"count": 5, "activity_skew": 2, "over_quota_share": 0.1},
"challenges": [{"name": "c", "share": 1, "classes": 2, "features": 3, "ciphertexts": 200, "label_skew": 1,
  "min_hospitals": 5, "prove_inference": true, "final": true, "patience_s": 90}],
"models": [{"kind": "mlp", "share": 0.5, "hidden": [8, 4]}, {"kind": "trees", "share": 0.5, "trees": 3, "depth": 2}],
"phases": [{"seconds": 1.5, "submissions": 40}],
"reads_per_second": 5, "network": {"round_trip_ms": 80, "member_mbit": 200, "hospital_mbit": 10, "team_mbit": 0.25},
"training": [{"at": 0, "rounds": 30, "parameters": 330}],
"faults": [{"at": 1, "for": 9, "who": "member", "count": 1, "do": "slow", "delay_ms": 20},
  {"at": 50, "who": "hospital", "count": 2, "do": "stall"}],
"sync_ms": 2.5, "drain_seconds": 60}`

func TestParseKeepsEveryKey(t *testing.T) {
	w, err := Parse([]byte(everyKey))
	if err != nil {
		t.Fatal(err)
	}
	var want Workload
	if err := json.Unmarshal([]byte(everyKey), &want); err != nil {
		t.Fatal(err)
	}
	if !reflect.DeepEqual(*w, want) {
		t.Errorf("got %+v, want %+v", *w, want)
	}
	if w.PhasesEnd() != 1500*time.Millisecond || w.Deadline() != 70*time.Second {
		t.Errorf("phases end at %v and the drain at %v", w.PhasesEnd(), w.Deadline())
	}
}

func TestParseRefuses(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{everyKey, ``, "line 1"},
		{everyKey, `[]`, "the file: must be an object"},
		{`60}`, `60} {}`, "line 13"},
		{`"sync_ms": 2.5`, `"sync_ms": -1`, "sync_ms: must be from 0"},
		{`"about"`, `"abuot"`, "abuot: unknown key"},
		{`"seed"`, `"Seed"`, "Seed: unknown key"},
		{`"depth"`, `"deep"`, "models[1].deep: unknown key"},
		{`"rounds"`, `"epochs"`, "training[0].epochs: unknown key"},
		{`"seed": -7`, `"seed": 1, "seed": 2`, "seed: given twice"},
		{`"seed": -7,`, ``, "seed: missing"},
		{`"seed": -7`, `"seed": 1.5`, "seed: must be an integer, not 1.5"},
		{`"for": 9`, `"for": null`, "faults[0].for: must be a number, not null"},
		{`[8, 4]`, `8`, "models[0].hidden: must be a list"},
		{`[8, 4]`, `[8, 0]`, "models[0].hidden[1]: must be from 1"},
		{`[8, 4]`, `[]`, "models[0].hidden: is needed"},
		{`[8, 4]`, `[99999, 99999]`, "models[0]: has over"},
		{`"mlp"`, `"cnn"`, `models[0].kind: unknown value "cnn"`},
		{`"kind": "trees"`, `"kind": "linear"`, "models[1].depth: is only for"},
		{`"depth": 2`, `"depth": 64`, "models[1].depth: must be from 1"},
		{`"share": 0.5`, `"share": 0`, "models: needs kind"},
		{`"share": 1`, `"share": 0`, "challenges: needs a challenge"},
		{`"threshold": 3`, `"threshold": 4`, "threshold: must be from 3 to 3, not 4"},
		{`"threshold": 3`, `"threshold": 2`, "threshold: must be from 3 to 3, not 2"},
		{`"records": 1000`, `"records": 9`, "hospitals.records: must be from 10"},
		{`"size_skew": 0.5`, `"size_skew": -1`, "hospitals.size_skew"},
		{`0.1}`, `1.1}`, "teams.over_quota_share"},
		{`"classes": 2`, `"classes": 1`, "challenges[0].classes"},
		{`"classes": 2`, `"classes": 27`, "challenges[0].ciphertexts: must be from 729"},
		{`"seconds": 1.5`, `"seconds": -1`, "phases[0].seconds"},
		{`"submissions": 40`, `"submissions": 4000000000`, "phases[0].submissions"},
		{`"parameters": 330`, `"parameters": 0`, "training[0].parameters"},
		{`"for": 9`, `"for": 0`, "faults[0].for"},
		{`"member"`, `"team"`, `faults[0].who: unknown value "team"`},
		{`"stall"`, `"melt"`, `faults[1].do: unknown value "melt"`},
		{`"hospital"`, `"proposer"`, `faults[1].do: "stall" is only for hospitals`},
		{`"count": 1,`, `"count": 5,`, "faults[0].count: must be from 1 to 4"},
		{`, "delay_ms": 20`, ``, "faults[0].delay_ms: must be from 1"},
		{`"team_mbit"`, `"teams_mbit"`, "network.teams_mbit: unknown key"},
		{`"member_mbit": 200`, `"member_mbit": -1`, "network.member_mbit: must be from 0.01"},
		{`"round_trip_ms": 80`, `"round_trip_ms": -1`, "network.round_trip_ms: must be from 0"},
		{`"slow"`, `"kill"`, "faults[0].delay_ms: is only for"},
	} {
		_, err := Parse([]byte(strings.ReplaceAll(everyKey, c.old, c.new)))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %s: got %v, want %q", c.new, err, c.want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(everyKey))
	f.Fuzz(func(t *testing.T, data []byte) {
		w, err := Parse(data)
		if err != nil {
			return
		}
		encoded, _ := json.Marshal(w)
		if _, err := Parse(encoded); err != nil {
			t.Errorf("%s is refused once encoded again: %v", data, err)
		}
	})
}
