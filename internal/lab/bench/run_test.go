package bench_test

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/lab/bench"
	"github.com/tallyboard/tallyboard/internal/lab/local/localtest"
	"github.com/tallyboard/tallyboard/internal/lab/synth"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

const tiny = `{
	"name": "tiny", "seed": 1, "members": 4, "threshold": 3,
	"hospitals": {"count": 5, "records": 500, "size_skew": 0.5},
	"teams": {"count": 2, "activity_skew": 0},
	"challenges": [
		{"name": "sound", "share": 1, "classes": 2, "features": 4, "ciphertexts": 14, "label_skew": 1, "min_hospitals": 5},
		{"name": "spoilt", "share": 1, "classes": 3, "features": 4, "ciphertexts": 12, "label_skew": 1, "min_hospitals": 5}
	],
	"models": [{"kind": "linear", "share": 0.4}, {"kind": "trees", "share": 0.4, "trees": 3, "depth": 2}, {"kind": "malformed", "share": 0.2}],
	"phases": [{"seconds": 0, "submissions": 5}],
	"reads_per_second": 4,
	"drain_seconds": 150
}`

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// TestMain makes this binary serve as every node. One hospital gets one label wrong as the first member starts,
// which is after its records are written, and before they are enrolled.
func TestMain(m *testing.M) {
	if folder := filepath.Dir(os.Args[len(os.Args)-1]); filepath.Base(folder) == "member-1" {
		set := synth.New(must(workload.Draw(must(workload.Parse([]byte(tiny)))))).TestSet(1, 2)
		set.Labels[0] = (set.Labels[0] + 1) % 3
		must(0, set.Save(filepath.Join(folder, "../../hospitals/hospital-3/spoilt.parquet")))
	}
	localtest.Main()
	m.Run()
}

func TestOneFalseLabelMakesEveryScoreOfItsChallengeWrong(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	w, out := must(workload.Parse([]byte(tiny))), t.TempDir()
	w.Training = []workload.Training{{Rounds: 2, Parameters: 50}}
	var scores [2]int
	for _, a := range must(workload.Draw(w)).Arrivals {
		if a.Expect == workload.Scored {
			scores[a.Challenge]++
		}
	}
	scored := scores[0] + scores[1]
	if scores[0] == 0 || scores[1] == 0 || scored == 5 {
		t.Fatalf("the workload must have scores in both challenges and a refusal, and has %v", scores)
	}

	r, err := bench.Run(t.Context(), w, bench.Options{Binary: must(os.Executable()), Out: out, Profile: out, Progress: t.Output()})
	if err != nil {
		t.Fatal(err)
	}
	r.Summarise(t.Output())
	if r.Wrong != scores[1] || r.Err() == nil {
		t.Errorf("wrong is %d with the error %v, want %d and an error", r.Wrong, r.Err(), scores[1])
	}
	if broken := strings.Join(r.PromisesBroken, "\n"); len(r.PromisesBroken) != scores[1] || strings.Count(broken, "promise 4: ") != scores[1] {
		t.Errorf("the checker should find the same scores wrong, and nothing else: %s", broken)
	}
	if r.Submitted != 5 || r.Scored != scored || r.Refused != 5-scored || r.Lost != 0 || r.CoverageMean != 1 || r.TrainingJobsDone != 1 {
		t.Errorf("all else should be well: %+v", r)
	}
	if line := must(json.Marshal(r)); bytes.Contains(line, []byte("null")) {
		t.Errorf("a figure is missing: %s", line)
	}

	for _, name := range []string{"clients.pprof", "member-4.pprof", "hospital-5.pprof"} {
		if profile := must(io.ReadAll(must(gzip.NewReader(bytes.NewReader(must(os.ReadFile(filepath.Join(out, name)))))))); !bytes.Contains(profile, []byte("nanoseconds")) {
			t.Errorf("%s is no CPU profile", name)
		}
	}
	for _, name := range []string{"member-1.steps", "hospital-1.steps"} {
		if table := must(os.ReadFile(filepath.Join(out, name))); bytes.Count(table, []byte("\n")) < 3 {
			t.Errorf("%s has too few steps: %s", name, table)
		}
	}

	verifier, kept := receipt.NewVerifier(must(identity.ReadTrust(filepath.Join(out, "trust.json")))), 0
	for line := range bytes.Lines(must(os.ReadFile(filepath.Join(out, "scores.jsonl")))) {
		var s struct{ Submission string }
		must(0, json.Unmarshal(line, &s))
		if _, err := verifier.Verify(must(os.ReadFile(filepath.Join(out, "receipts", s.Submission+".receipt")))); err != nil {
			t.Error(err)
		}
		kept++
	}
	if kept != scored {
		t.Errorf("%d scores were kept, want %d", kept, scored)
	}
	if _, err := bench.Run(t.Context(), w, bench.Options{Out: out}); err == nil {
		t.Error("a second run mixed its receipts with the first's")
	}
}

func TestEachKeyOfANetworkIsFelt(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts four consortia")
	}
	t.Setenv("TMPDIR", t.TempDir())
	// One model of 1 MiB takes a second on a line of 8 Mbit/s.
	for name, c := range map[string]struct {
		network workload.Network
		stage   func(*bench.Report) bench.Figure
	}{
		"round_trip_ms": {workload.Network{RoundTripMS: 150}, func(r *bench.Report) bench.Figure { return r.PublishedP99 }},
		"team_mbit":     {workload.Network{TeamMbit: 8}, func(r *bench.Report) bench.Figure { return r.SavedP99 }},
		"member_mbit":   {workload.Network{MemberMbit: 8}, func(r *bench.Report) bench.Figure { return r.SavedP99 }},
		"hospital_mbit": {workload.Network{HospitalMbit: 8}, func(r *bench.Report) bench.Figure { return r.PublishedP99 }},
	} {
		t.Run(name, func(t *testing.T) {
			w := must(workload.Parse([]byte(tiny)))
			w.Network, w.Challenges, w.Phases[0].Submissions = c.network, w.Challenges[:1], 1
			w.Models = []workload.Model{{Kind: workload.Linear, Share: 1, PaddingMiB: 1}}
			r := must(bench.Run(t.Context(), w, bench.Options{Binary: must(os.Executable()), Progress: t.Output()}))
			r.Summarise(t.Output())
			if r.Err() != nil || r.Scored != 1 || c.stage(r) < 1 {
				t.Errorf("the score should be right, and take over a second: %+v", r)
			}
			// The members send the model to five hospitals. A hospital sends far less than it gets.
			if !(r.MemberSentPerScore > 5<<20/4 && r.HospitalSentPerScoreMax > 14*64 && r.HospitalSentPerScoreMax < 1<<20) {
				t.Errorf("a member sent %v bytes, and a hospital %v", r.MemberSentPerScore, r.HospitalSentPerScoreMax)
			}
		})
	}
}

func TestALaterChallengeOnTheSameRecordsIsScored(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a consortium")
	}
	t.Setenv("TMPDIR", t.TempDir())
	w := must(workload.Parse([]byte(tiny)))
	w.Challenges[1] = w.Challenges[0]
	w.Challenges[0].Share, w.Challenges[1].Name, w.Challenges[1].SameRecordsAs = 0, "later", w.Challenges[0].Name
	r := must(bench.Run(t.Context(), w, bench.Options{Binary: must(os.Executable()), Progress: t.Output()}))
	if r.Err() != nil || r.Scored == 0 || r.Pending > 0 {
		t.Errorf("got %+v", r)
	}
}
