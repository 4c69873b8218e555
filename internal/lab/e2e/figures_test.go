package e2e

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/rogue"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
	"github.com/tallyboard/tallyboard/internal/verify/board"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// concordanceIn sets each patient against those who should have a lower risk.
func concordanceIn(table *score.Table, patients []patient, isAbove func(p, other patient) bool) float64 {
	bins := make([]int, len(patients))
	for i, p := range patients {
		_, bins[i] = cellOf(p, table)
	}
	var right, pairs float64
	for i, p := range patients {
		for j, other := range patients {
			if isAbove(p, other) {
				right, pairs = right+float64(1+cmp.Compare(bins[i], bins[j]))/2, pairs+1
			}
		}
	}
	return right / pairs
}

// The second model is the first behind an operator that no proof covers, so hospitals count its errors from the sandbox's predictions.
func TestWithExactCountsEachFigureIsTheOneInTheClear(t *testing.T) {
	file := challengeOn(t, "exact", `inference = "provable"
		subgroups = [{ column = "b", cuts = [0] }]
		targets = [
			{ label = "stay", min = 0, max = 40 },
			{ label = "days", event = "died", grid = [100, 200, 300, 400, 500, 600, 700, 800, 900] },
			{ label = "edema", classes = ["0", "1"] },
		]`)
	file.Noise = challenge.NoNoise()
	c := start(t, setup{hospitals: form.MinHospitals, challenges: []local.Challenge{{File: file, Records: func(h int, folder string) (string, error) {
		return "exact.csv", os.WriteFile(filepath.Join(folder, "exact.csv"), csvOf("exact", h), 0o600)
	}}}})
	var everyone []patient
	for h := range c.Hospitals {
		everyone = append(everyone, patientsOf("exact", h)...)
	}
	for _, proved := range []bool{true, false} {
		model := modelFor([]string{"stay", "days", "edema"}, 0)
		if output := model.Model().Graph.Output[0]; !proved {
			output.Name = model.Op("Max", []string{output.Name, output.Name})
		}
		_, r := c.scoreOf("exact", model.Model().Bytes())
		if r.Score.InferenceProved != proved || r.InferenceChecked != proved {
			t.Fatalf("a proof was due: %t. %s", proved, r.Score.Proof.Words)
		}
		for part, result := range resultsOf(r.Score.Result, r.Score.Subgroups) {
			patients := slices.DeleteFunc(slices.Clone(everyone), func(p patient) bool { return part > 0 && part != 1+count(p.x[1] >= 0) })
			var absolute, squared float64
			for _, p := range patients {
				miss := outputsFor["stay"][0].of(p) - p.stay
				absolute, squared = absolute+math.Abs(miss)/float64(len(patients)), squared+miss*miss/float64(len(patients))
			}
			for name, want := range map[string][2]float64{
				"mae": {absolute, 0.02 * absolute}, "rmse": {math.Sqrt(squared), 0.02 * math.Sqrt(squared)},
				"c_index": {concordanceIn(&result.Tables[1], patients, func(p, other patient) bool {
					return p.died == 1 && other.days-float64(other.died) >= 100*math.Ceil(p.days/100)
				}), 1e-9},
				"auroc": {concordanceIn(&result.Tables[2], patients, func(p, other patient) bool { return p.edema > other.edema }), 1e-9},
			} {
				if got := *cmp.Or(result.Metrics.Named(name), new(math.NaN())); !(math.Abs(got-want[0]) <= want[1]) {
					t.Errorf("proved %t, part %d: %s is %v for %v", proved, part, name, got, want[0])
				}
			}
		}
		c.expect("WITHOUT BINS", "status", r.Score.Submission)
	}
	c.expect("is in order", "audit")
}

func TestAFinalWithLessNoiseIsScoredInMoreBins(t *testing.T) {
	public, blind := newTask("sepsis", 5).withDefaults(), newTask("sepsis-final", 5)
	c := layOut(t, setup{hospitals: 5})
	each(c.Members, func(n *local.Node) { n.Wrapper = rogue.Command })
	ok(t, c.StartMembers(c.ctx))
	ok(t, c.Admit(c.ctx))
	c.giveFinalRecords(public, blind)
	public.file.Closes = &challenge.Time{Time: time.Now().Add(patience)}
	c.admitFile(public.file)
	ok(t, c.Enrol(c.ctx, c.Hospitals...))
	c.awaitFinal(func(f *client.Final) bool { return len(f.Panel.Seats) == 5 })
	ok(t, c.Client.Invite(c.ctx, "sepsis", c.Teams[0].Key.TeamCard(c.Teams[0].Name)))
	ok(t, c.Client.Open(c.ctx, "sepsis"))

	m, sample := public.linears(1, 1)[0], filepath.Join(t.TempDir(), "sample.csv")
	ok(t, public.sets[0].Save(sample))
	file := c.write("model.onnx", m.file)
	c.expect("checked in full", "submit", file, "--wait", "--challenge", "sepsis", "--sample", sample, "--key", identityfile.KeyPath(filepath.Join(c.Dir, "teams"), c.Teams[0].Name))
	c.skipToward(public.file.Closes.Time)
	for bins, read := range map[int]func(context.Context, string) (*board.Board, error){8: c.Client.Leaderboard, 16: c.Client.FinalBoard} {
		var s *score.Score
		c.await(func() error {
			b, err := read(c.ctx, "sepsis")
			if err != nil || len(b.Scores) == 0 {
				return errors.Join(errors.New("there is no score yet"), err)
			}
			s = b.Scores[0]
			return nil
		})
		if s.Bins.Len() != bins || !s.InferenceProved {
			t.Fatalf("there are %d bins for %d. %s", s.Bins.Len(), bins, s.Proof.Words)
		}
		receipt := filepath.Join(t.TempDir(), "receipt")
		c.expect("receipt", "receipt", fmt.Sprint(s.Tally), "--out", receipt)
		c.expect("ok inference", "verify", receipt, "--model", file)
	}
	c.expect("is in order", "audit")
}
