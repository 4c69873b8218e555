package local

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/jobfile"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/host/config"
	"github.com/tallyboard/tallyboard/internal/lab/synth"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/ledger"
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
			{Name: "diagnosis", Share: 1, Classes: 10, Features: 32, Ciphertexts: 200, LabelSkew: 1, MinHospitals: ledger.MinHospitals, ProveInference: true, Noise: true},
			{Name: "mortality", Share: 1, Classes: 2, Features: 32, Ciphertexts: 200, LabelSkew: 1, MinHospitals: ledger.MinHospitals, ProveInference: true},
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
	cfg.AllowRecognisableRecords = true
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

// LayOutOwn lays out a consortium for one challenge file, with a hospital for each
// .csv, .parquet or .npz file in a folder. The hospitals read the files where they are.
// One that has a file of the same name in the subfolder "training" joins any training job with it,
// and the subfolder "final" likewise holds the test sets of a final.
func LayOutOwn(dir, binary string, sizes Sizes, challengeFile, recordsFolder string) (*Consortium, error) {
	if sizes.Teams < 1 {
		return nil, errors.New("there must be at least one team")
	}
	file, err := challenge.ReadFile(challengeFile)
	if err != nil {
		return nil, err
	}
	recordsFolder, err = filepath.Abs(recordsFolder)
	if err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(recordsFolder)
	if err != nil {
		return nil, err
	}
	plan := Plan{Members: sizes.Members, Threshold: sizes.Threshold, Teams: Names("team", sizes.Teams)}
	var paths []string
	for _, entry := range entries {
		extension := filepath.Ext(entry.Name())
		isImages := entry.IsDir() && len(file.Shape)+len(file.Inputs) > 0 && entry.Name() != "final" && entry.Name() != "training"
		if isImages || records.IsTable(entry.Name()) {
			plan.Hospitals = append(plan.Hospitals, strings.TrimSuffix(entry.Name(), extension))
			paths = append(paths, filepath.Join(recordsFolder, entry.Name()))
		}
	}
	if least := max(int(file.MinHospitals), ledger.MinHospitals); len(paths) < least {
		return nil, fmt.Errorf("a score takes %d hospitals, so %s needs that many .csv, .parquet or .npz files, or folders of images, not %d", least, recordsFolder, len(paths))
	}
	// The consortium's own organiser takes the place of the file's.
	file.Organiser, file.OrganiserKey = "", hex.EncodeToString(identity.NewKey().Public())
	// A later challenge is rehearsed alone, with the same part of the budget.
	if file.SameRecordsAs != "" && file.Noise != nil && file.Noise.Takes != 0 {
		file.Noise.Leaves, file.Noise.Takes = math.Round(1000-1000*file.Noise.Takes)/1000, 0
	}
	file.SameRecordsAs = ""
	spec, err := file.Spec()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", challengeFile, err)
	}
	// A bad row is better named before anything is laid out.
	checked := func(hospital int, subfolder, panel string) (string, error) {
		path := filepath.Join(recordsFolder, subfolder, filepath.Base(paths[hospital]))
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
			return "", nil
		}
		schema := challenge.SchemaOn(panel, spec)
		schema.Scratch = os.TempDir()
		set, err := records.Load(path, schema)
		if err != nil {
			return "", err
		}
		if err := set.CheckIDs(); err != nil {
			return "", fmt.Errorf("%s: %w", path, err)
		}
		return path, nil
	}
	own := Challenge{
		File:    file,
		Records: func(index int, _ string) (string, error) { return checked(index, "", ledger.TestPanel(spec.Name)) },
		Training: func(index int, _ string) (hospital.Training, error) {
			path, err := checked(index, "training", ledger.TrainingPanel(spec.Name))
			return generous(path), err
		},
	}
	if file.HasFinal() {
		own.FinalRecords = func(index int, _ string) (string, error) {
			return checked(index, "final", ledger.FinalPanel(spec.Name))
		}
	}
	plan.Challenges = []Challenge{own}
	plan.ConfigureHospital = enrolAnyRecords
	return LayOut(dir, binary, plan)
}
