package local

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/eval/jobfile"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/host/config"
	"github.com/tallyboard/tallyboard/internal/lab/synth"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

const (
	samplesFolder = "samples"
	sampleFile    = "sample.csv"
	sampleJob     = "job.toml"
	sampleRecords = 2000
	// guestTeams more teams can be invited to the sample challenge with noise.
	guestTeams = 5
)

// Sizes says how large a consortium to lay out.
type Sizes struct {
	Members   int
	Threshold int // 0 means the quorum
	Teams     int
	// These two are for synthetic records.
	Hospitals int
	Records   int // of one hospital in one challenge, on average
}

// LayOutSample lays out a consortium to try things on. Its challenges, "diagnosis" with ten classes
// and "mortality" with two, have synthetic records, and come with what [Consortium.Samples] lists.
// Both prove inference. The first has noise, and the second exact counts. Any others are added as they are.
func LayOutSample(dir, binary string, sizes Sizes, others ...Challenge) (*Consortium, error) {
	w := &workload.Workload{
		Name:      "sample",
		Members:   sizes.Members,
		Threshold: cmp.Or(sizes.Threshold, identity.Quorum(sizes.Members)),
		Hospitals: workload.Hospitals{Count: sizes.Hospitals, Records: sizes.Hospitals * sizes.Records, SizeSkew: 0.5},
		Teams:     workload.Teams{Count: sizes.Teams},
		Challenges: []workload.Challenge{
			{Name: "diagnosis", Share: 1, Classes: 10, Features: 32, Ciphertexts: 200, LabelSkew: 1, MinHospitals: form.MinHospitals, ProveInference: true, Noise: true},
			{Name: "mortality", Share: 1, Classes: 2, Features: 32, Ciphertexts: 200, LabelSkew: 1, MinHospitals: form.MinHospitals, ProveInference: true},
		},
		Models: []workload.Model{
			{Kind: workload.Linear, Share: 1},
			{Kind: workload.MLP, Share: 1, Hidden: []int{64}},
			{Kind: workload.Trees, Share: 1, Trees: 30, Depth: 6},
		},
		Phases: []workload.Phase{{Submissions: 1}},
	}
	drawn, err := workload.Draw(w)
	if err != nil {
		return nil, err
	}
	// In place of the drawn arrivals, one model of each kind for each challenge.
	drawn.Arrivals = nil
	for c := range w.Challenges {
		for _, model := range w.Models {
			drawn.Arrivals = append(drawn.Arrivals, workload.Arrival{Challenge: c, Model: model, Original: len(drawn.Arrivals)})
		}
	}
	world := synth.New(drawn)
	plan, err := Synthetic(w, world)
	if err != nil {
		return nil, err
	}
	// A challenge's file names its sample, so that must exist before the layout does.
	drafts, err := os.MkdirTemp("", "tallyboard-samples-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(drafts)
	for i, planned := range plan.Challenges {
		plan.Challenges[i].Training = SyntheticTraining(world, i)
		planned.File.Sample = filepath.Join(drafts, planned.File.Name+".csv")
		if err := saveSample(world.PublicSample(i), planned.File.Sample); err != nil {
			return nil, err
		}
	}
	// So few records can bear the noise for only a few scores.
	noise := plan.Challenges[0].File.Noise
	noise.Teams, noise.ScoresPerTeam = uint32(sizes.Teams+guestTeams), 2*ledger.DailyQuota
	plan.Challenges, plan.ConfigureHospital = append(plan.Challenges, others...), enrolAnyRecords
	c, err := LayOut(dir, binary, plan)
	if err != nil {
		return nil, err
	}
	if err := c.writeSamples(drawn, world); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// enrolAnyRecords is for a rehearsal, in which one person holds every hospital's records and so has nothing to hide.
func enrolAnyRecords(_ *Consortium, _ int, cfg *hospital.Config) error {
	cfg.UnusualColumns = []string{settings.AnyColumn}
	return nil
}

// saveSample saves the first of the public records.
func saveSample(public *records.Set, path string) error {
	width := len(public.Features) / len(public.Labels)
	sample := records.Set{Schema: public.Schema, Features: public.Features[:sampleRecords*width], Labels: public.Labels[:sampleRecords]}
	return sample.Save(path)
}

func (c *Consortium) writeSamples(plan *workload.Plan, world *synth.World) error {
	var work errgroup.Group
	for i, spec := range plan.Challenges {
		folder := filepath.Join(c.Dir, samplesFolder, spec.Name)
		if err := os.MkdirAll(folder, 0o755); err != nil {
			return errors.Join(err, work.Wait())
		}
		job := &jobfile.File{Challenge: spec.Name, Model: "softmax", Rounds: 20, Epsilon: 4, Delta: TrainingDelta, ScaleLike: sampleFile}
		if spec.Classes == 2 {
			job.Model = "logistic"
		}
		work.Go(func() error { return config.Write(filepath.Join(folder, sampleJob), job) })
		work.Go(func() error { return saveSample(world.PublicSample(i), filepath.Join(folder, sampleFile)) })
	}
	for i, arrival := range plan.Arrivals {
		path := filepath.Join(c.Dir, samplesFolder, plan.Challenges[arrival.Challenge].Name, string(arrival.Model.Kind)+".onnx")
		work.Go(func() error { return os.WriteFile(path, world.Model(i), 0o644) })
	}
	return work.Wait()
}

// Samples returns the paths of a challenge's public sample data and models, if it has any.
func (c *Consortium) Samples(challenge string) (data string, models []string) {
	folder := filepath.Join(samplesFolder, challenge)
	names, _ := c.list(folder, ".onnx")
	for _, name := range names {
		data = filepath.Join(c.Dir, folder, sampleFile)
		models = append(models, filepath.Join(c.Dir, folder, name+".onnx"))
	}
	return data, models
}

// SampleJob returns the path of a training job for a challenge, or "" if it has none.
func (c *Consortium) SampleJob(challenge string) string {
	path := filepath.Join(c.Dir, samplesFolder, challenge, sampleJob)
	if _, err := os.Stat(path); err != nil {
		return ""
	}
	return path
}
