package e2e

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/jobfile"
	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
)

// The risk is highest on the middle ward and where lactate was not measured, so a model that takes wards for numbers, or fills gaps in, learns little.
func TestAJobLearnsFromGapsAndCategoriesAndItsModelIsProved(t *testing.T) {
	const hospitals, each = 5, 800
	wards, random, folder := []string{"medical", "intensive care", "surgical"}, rand.New(rand.NewPCG(1, 2)), t.TempDir()
	write := func(name string) (path string, best float64) {
		text := "id,ward,lactate,died\n"
		for i := range each {
			ward, lactate := random.IntN(3), 2+random.NormFloat64()/2
			logit, cell := []float64{-2, 1, -2}[ward]+lactate-2, fmt.Sprintf("%.2f", lactate)
			if random.IntN(3) == 0 {
				logit, cell = logit-lactate+5, []string{"", "NA"}[i%2]
			}
			risk, died := 1/(1+math.Exp(-logit)), "no"
			if random.Float64() < risk {
				died = "yes"
			}
			if (risk > 0.5) == (died == "yes") {
				best += 1.0 / (each * hospitals)
			}
			text += fmt.Sprintf("%s-%d,%s,%s,%s\n", name, i, wards[ward], cell, died)
		}
		path = filepath.Join(folder, name+".csv")
		ok(t, os.WriteFile(path, []byte(text), 0o600))
		return path, best
	}
	var (
		tests, trainings []string
		best             float64 // the accuracy of the true risks
	)
	for h := range hospitals {
		test, part := write(fmt.Sprint("test", h))
		training, _ := write(fmt.Sprint("training", h))
		tests, trainings, best = append(tests, test), append(trainings, training), best+part
	}
	public, _ := write("public")
	c := &trial{cluster: layOut(t, setup{hospitals: hospitals, challenges: []local.Challenge{{
		File: &challenge.File{
			Name: "wards", Noise: challenge.NoNoise(), Features: []string{"ward", "lactate"}, Label: "died", Classes: []string{"no", "yes"},
			Missing: true, Columns: map[string]*challenge.Column{"ward": {Categories: wards}},
		},
		Records: func(h int, _ string) (string, error) { return tests[h], nil },
		Training: func(h int, _ string) (hospital.Training, error) {
			return hospital.Training{Records: trainings[h], Teams: []string{settings.AnyTeam}, Epsilon: 8, Delta: 1e-6}, nil
		},
	}}})}
	ok(t, c.Up(c.ctx, nil))
	job := &jobfile.File{Challenge: "wards", Model: "logistic", Epsilon: 8, Delta: 1e-6, ScaleLike: public}
	if out, code := c.train(job, "--out", "joint.onnx"); code != 0 || !strings.Contains(out, "40 of 40") {
		t.Fatal(out)
	}
	if out, code := c.run("verify", "joint.receipt", "--trust", c.TrustFile(), "--model", "joint.onnx"); code != 0 {
		t.Error(out)
	}
	file, err := os.ReadFile(filepath.Join(c.Dir, "joint.onnx"))
	ok(t, err)
	team, err := client.New(c.Trust, c.Teams[0].Key, link.Routes{})
	ok(t, err)
	defer team.Close()
	saved, err := team.Submit(c.ctx, c.Teams[0].Key, "wards", file, "")
	ok(t, err)
	scored, err := team.Wait(c.ctx, saved.ID, nil)
	ok(t, err)
	accuracy := *scored.Score.Metric("accuracy")
	t.Logf("an accuracy of %.4f, where the true risks have %.4f", accuracy, best)
	if accuracy < best-0.02 {
		t.Error("the trained model is over 2 points below the true risks")
	}
	c.audit()
}
