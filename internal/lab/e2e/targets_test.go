package e2e

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/rogue"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binningtest"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// A patient has four whole features from -8 to 8, and a truth for a target of every kind.
type patient struct {
	x               [features]float64
	edema, effusion int
	grade           int
	days            float64
	died            int
	stay            float64
}

const patientColumns = "id,a,b,c,d,edema,effusion,grade,days,died,stay\n"

func patientsOf(name string, hospital int) (patients []patient) {
	random := rand.New(rand.NewPCG(uint64(crc32.ChecksumIEEE([]byte(name))), uint64(hospital)))
	for range 400 + 50*hospital {
		var p patient
		for f := range p.x {
			p.x[f] = float64(random.IntN(17) - 8)
		}
		p.edema, p.effusion = count(p.x[0]+6*random.NormFloat64() > 2), count(p.x[1]-p.x[2]+6*random.NormFloat64() > 0)
		p.grade = count(p.x[0]+3*random.NormFloat64() > -3) + count(p.x[3]+3*random.NormFloat64() > 3)
		event, censored := 300*random.ExpFloat64()/math.Exp(p.x[2]/6), 900*random.Float64()
		p.days, p.died = math.Ceil(min(event, censored)), count(event <= censored)
		p.stay = min(max(math.Round(12+p.x[3]+p.x[0]/2+4*random.NormFloat64()), 0), 40)
		patients = append(patients, p)
	}
	return patients
}

func count(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

func csvOf(name string, hospital int) []byte {
	file := []byte(patientColumns)
	for i, p := range patientsOf(name, hospital) {
		file = fmt.Appendf(file, "%s-%d-%d,%v,%v,%v,%v,%d,%d,%s,%v,%d,%v\n",
			name, hospital, i, p.x[0], p.x[1], p.x[2], p.x[3], p.edema, p.effusion, grades[p.grade], p.days, p.died, p.stay)
	}
	return file
}

var grades = []string{"mild", "moderate", "severe"}

// A column is one of a model's outputs. Its weights are multiples of 1/64, so no rounding can excuse a wrong count.
type column struct {
	weights [features]float64
	bias    float64
}

func (c column) of(p patient) float64 {
	sum := c.bias
	for f, x := range p.x {
		sum += c.weights[f] * x
	}
	return sum
}

// outputsFor has a model's outputs for each target.
var outputsFor = map[string][]column{
	"edema":    {{[features]float64{3. / 64}, 0.375}},
	"effusion": {{[features]float64{0, 1. / 64, -2. / 64}, 0.5}},
	"grade":    {{[features]float64{-0.25}, 1. / 64}, {[features]float64{0.125, 0, 0, -0.125}, 34. / 64}, {[features]float64{0.125, 0, 0, 0.25}, -1.25}},
	"days":     {{[features]float64{0, 1. / 64, 0.25}, 1. / 64}},
	"stay":     {{[features]float64{0.5, 0, 0, 1}, 12 + 1./64}},
}

// modelFor returns a model of these targets. Each number gives another file with the same predictions.
func modelFor(labels []string, number int) *onnx.Builder {
	var columns []column
	for _, label := range labels {
		columns = append(columns, outputsFor[label]...)
	}
	var weights, biases []float32
	for f := range features {
		for _, c := range columns {
			weights = append(weights, float32(c.weights[f]))
		}
	}
	for _, c := range columns {
		biases = append(biases, float32(c.bias))
	}
	b := onnx.NewBuilder()
	x := b.Input(fmt.Sprint("x", number), onnx.DataType_FLOAT, features)
	b.Output(b.Op("Gemm", []string{x, b.Constant(onnx.NewTensor(weights, features, len(biases))), b.Constant(onnx.NewTensor(biases, len(biases)))}), onnx.DataType_FLOAT, len(biases))
	return b
}

// cellOf returns where a patient belongs in one of a score's tables. It takes nothing from the code that hospitals count with.
func cellOf(p patient, table *score.Table) (row, column int) {
	label, class, againstRest := strings.Cut(table.Name, "=")
	var outputs []float64
	for _, c := range outputsFor[label] {
		outputs = append(outputs, c.of(p))
	}
	prediction := outputs[0]
	switch {
	case againstRest:
		grade := slices.Index(grades, class)
		row, prediction = count(p.grade == grade), math.Exp(outputs[grade])/(math.Exp(outputs[0])+math.Exp(outputs[1])+math.Exp(outputs[2]))
	case label == "grade":
		return p.grade, slices.Index(outputs, slices.Max(outputs))
	case label == "days":
		for _, end := range table.Grid {
			row += 2 * count(p.days > float64(end) || (p.days == float64(end) && p.died == 0))
		}
		row += p.died
	case label == "stay":
		for i, value := range table.Grid {
			if math.Abs(p.stay-float64(value)) < math.Abs(p.stay-float64(table.Grid[row])) {
				row = i
			}
		}
	default:
		row = map[string]int{"edema": p.edema, "effusion": p.effusion}[label]
	}
	for _, edge := range table.Bins.Edges {
		column += count(prediction > float64(edge))
	}
	return row, column
}

// cells returns the counts of a table that get noise, row by row.
func cells[C any](matrix, histogram [][]C) []C {
	if histogram == nil {
		return slices.Concat(matrix...)
	}
	return slices.Concat(histogram...)
}

func resultsOf(all score.Result, subgroups []score.Subgroup) []score.Result {
	results := []score.Result{all}
	for _, subgroup := range subgroups {
		results = append(results, subgroup.Result)
	}
	return results
}

// errorWidths and summedErrors follow "Losses" in docs/reference/protocol/reports.md, for a stay that is counted in thousandths from 0 to 40.
func errorWidths(s *score.Score) (widths []privacy.Width) {
	for part := range 1 + len(s.Subgroups) {
		a, b := int(s.Privacy.Width), 0
		if s.Privacy.Study {
			widths = append(widths, slices.Repeat([]privacy.Width{s.Privacy.Noise().ForSums(3*min(1+part, 2), 1e4, 1)}, 3)...)
			continue
		}
		for 2*b*(b+1) < 3*min(1+part, 2)*1e8*a*(a+1) {
			b++
		}
		widths = append(widths, slices.Repeat([]privacy.Width{privacy.Width(b)}, 3)...)
	}
	return widths
}

func summedErrors(patients []patient, part int) []uint64 {
	sums := make([]uint64, 3)
	for _, p := range patients {
		miss, least, most := math.Round(1000*(outputsFor["stay"][0].of(p)-p.stay)), 0, 0
		for float64(most) < math.Abs(miss) {
			least, most = most+1, (most+1)*104/100
		}
		share := float64(2*least*most) / float64(max(least+most, 1)) / 40_000
		for i, x := range []float64{share, share * share, (1 + math.Copysign(share, miss)) / 2} {
			if part == 0 || part == 1+count(p.x[1] >= 0) {
				sums[i] += uint64(math.Ceil(10_000*x - 0x1p-20))
			}
		}
	}
	return sums
}

// checkTables requires each hospital's own results to be its patients' counts, and the score to be their sum with
// exactly their noise. Only a softmax is not exact in an integer model, so there a few patients may be in the next bin.
func (c *cluster) checkTables(records string, id []byte, s *score.Score) {
	c.t.Helper()
	var ofSums []privacy.Width
	if slices.ContainsFunc(s.Tables, func(t score.Table) bool { return t.Name == "stay" }) {
		ofSums = errorWidths(s)
	}
	want := c.withTheirNoise(s, func(h int) (counts []uint64) {
		cfg, err := settings.ReadConfig(c.Hospitals[h].Config())
		ok(c.t, err)
		own, err := hospital.OwnResults(c.ctx, cfg, [][]byte{id})
		ok(c.t, err)
		for part, result := range resultsOf(own[0].Result, own[0].Subgroups) {
			for _, table := range result.Tables {
				got := cells(table.Matrix, table.Histogram)
				clear, moved := make([]uint64, len(got)), uint64(0)
				for _, p := range patientsOf(records, h) {
					if row, column := cellOf(p, &table); part == 0 || part == 1+count(p.x[1] >= 0) {
						clear[row*cmp.Or(table.Bins.Len(), len(grades))+column]++
					}
				}
				for i := range got {
					moved += max(got[i], clear[i]) - min(got[i], clear[i])
				}
				if moved > uint64(count(strings.Contains(table.Name, "="))*20) {
					c.t.Errorf("%s, at hospital %d in part %d: counted\n%v, and in the clear\n%v", table.Name, h, part, got, clear)
				}
				counts = append(counts, got...)
			}
		}
		for part := range len(ofSums) / 3 {
			counts = append(counts, summedErrors(patientsOf(records, h), part)...)
		}
		return counts
	}, ofSums...)
	var got, sums []int64
	for _, result := range resultsOf(s.Result, s.Subgroups) {
		for _, table := range result.Tables {
			got = append(got, cells(table.Signed.Matrix, table.Signed.Histogram)...)
			for _, sum := range table.Signed.Sums {
				sums = append(sums, sum.Total)
			}
		}
	}
	got = append(got, sums...)
	if len(got) == 0 || !slices.Equal(got, want) {
		c.t.Errorf("tally %d has the counts\n%v, and with their noise the hospitals' add up to\n%v", s.Tally, got, want)
	}
}

// challengeOn returns a challenge with noise, and proofs on a sample, whose file ends with these lines.
func challengeOn(t *testing.T, name, lines string) *challenge.File {
	path := filepath.Join(t.TempDir(), "challenge.toml")
	ok(t, os.WriteFile(path, fmt.Appendf(nil, `name = %q
		features = ["a", "b", "c", "d"]
		noise = { epsilon = 8, teams = 3, scores_per_team = 4, uniform = true }
		proof_sample = 300
		default_scale = { min = -8, max = 8, decimals = 0 }
		%s`, name, lines), 0o600))
	file, err := challenge.ReadFile(path)
	ok(t, err)
	return file
}

// fixedBins are for a test that reads a figure which needs bins.
func (c *cluster) fixedBins(name string) *wire.Bins {
	c.t.Helper()
	admitted, _, err := c.Client.Challenge(c.ctx, name)
	ok(c.t, err)
	return binningtest.Fixed(admitted.Spec.Targets)
}

func (c *cluster) scoreOf(name string, file []byte) ([]byte, *client.Receipt) {
	c.t.Helper()
	return c.scoreIn(name, file, c.fixedBins(name))
}

func (c *cluster) scoreIn(name string, file []byte, bins *wire.Bins) ([]byte, *client.Receipt) {
	c.t.Helper()
	status, err := c.Client.SubmitWithBins(c.ctx, c.Teams[0].Key, name, file, bins, "")
	ok(c.t, err)
	r, err := c.Client.Wait(c.ctx, status.ID, nil)
	ok(c.t, err)
	return status.ID, r
}

func TestEveryKindOfTargetIsScoredWithProofsAndNoise(t *testing.T) { scoreEveryKind(t, false) }

func TestEveryKindOfTargetIsScoredInAStudy(t *testing.T) { scoreEveryKind(t, true) }

func scoreEveryKind(t *testing.T, study bool) {
	kinds := []struct {
		name, lines    string
		labels         []string
		tables         int
		metric         string
		least, most    float64 // what such a model gets, with far more than the noise to spare
		wantsOfAnother string
	}{
		{"labels", `labels = ["edema", "effusion"]` + "\n" + `classes = ["0", "1"]`, []string{"edema", "effusion"}, 2, "auroc", 0.65, 0.95, "the probability of effusion"},
		{"classes", "label = \"grade\"\nclasses = [\"mild\", \"moderate\", \"severe\"]\nbins = 16", []string{"grade"}, 4, "auroc", 0.6, 0.95, "shape [N, 3]"},
		{"survival", `targets = [{ label = "days", event = "died", grid = [14.0625, 56.25, 126.5625, 225, 351.5625, 506.25, 689.0625, 900], bins = 4 }]`, []string{"days"}, 1, "c_index", 0.6, 0.8, "higher for a shorter days"},
		{"number", `targets = [{ label = "stay", min = 0, max = 40, steps = 12, bins = 8 }]`, []string{"stay"}, 1, "clipped_mae", 2, 5, "the predicted stay"},
	}
	var challenges []local.Challenge
	for _, kind := range kinds {
		challenges = append(challenges, local.Challenge{File: challengeOn(t, kind.name, "inference = 'provable'\n"+kind.lines), Records: func(h int, folder string) (string, error) {
			return kind.name + ".csv", os.WriteFile(filepath.Join(folder, kind.name+".csv"), csvOf(kind.name, h), 0o600)
		}})
		// So few patients have figures only in a short study, once those allow for one hospital of five that widens the noise.
		if noise := challenges[len(challenges)-1].File.Noise; study {
			noise.Uniform, noise.Teams, noise.ScoresPerTeam, noise.Epsilon = false, 3, 3, 32
		}
	}
	c := start(t, setup{challenges: challenges, hospitals: form.MinHospitals})
	for _, kind := range kinds {
		file := modelFor(kind.labels, 0).Model().Bytes()
		id, r := c.scoreOf(kind.name, file)
		s := r.Score
		if figure := s.Metric(kind.metric); s.Proof.Extent != score.Sampled || s.Privacy.Study != study || !r.InferenceChecked || len(s.Tables) != kind.tables || figure == nil || *figure < kind.least || *figure > kind.most {
			t.Errorf("%s has %d tables, and %+v. %s", kind.name, len(s.Tables), s.Metrics, s.Proof.Words)
		}
		c.checkTables(kind.name, id, s)
		path := c.write(kind.name+".onnx", file)
		c.expect("ok inference", "verify", c.write(kind.name+".receipt", r.Data), "--model", path)
		c.expect("integer model gives the same", "model", "check", path, "--challenge", kind.name, "--outputs", strings.Join(kind.labels, ","), "--sample", filepath.Join(c.Hospitals[0].Folder, kind.name+".csv"))

		// Behind an operator that no proof covers, the model runs as it is.
		unproved := modelFor(kind.labels, 0)
		graph := unproved.Model().Graph
		graph.Output[0].Name = unproved.Op("Max", []string{graph.Output[0].Name, graph.Output[0].Name})
		id, r = c.scoreOf(kind.name, unproved.Model().Bytes())
		c.checkTables(kind.name, id, r.Score)
		if r.Score.InferenceProved {
			t.Errorf("%s: a model with Max was proved", kind.name)
		}

		_, err := c.Client.Submit(c.ctx, c.Teams[0].Key, kind.name, modelFor([]string{"grade", "stay"}, 0).Model().Bytes(), "")
		if wire.ReasonOf(err) != wire.Reason_REASON_BAD_MODEL || !strings.Contains(err.Error(), kind.wantsOfAnother) {
			t.Errorf("%s: a model with four outputs got %v", kind.name, err)
		}
	}
	if left := c.quotaLeft(0); left != ledger.DailyQuota-2*len(kinds) {
		t.Errorf("%d submissions are left", left)
	}
	c.expect("keep to the privacy budget", "audit")
}

const targetsOfEveryKind = `targets = [
	{ label = "days", event = "died", grid = [60, 200], bins = 4 },
	{ label = "edema", classes = ["0", "1"], bins = 8 },
	{ label = "grade", classes = ["mild", "moderate", "severe"], bins = 4 },
	{ label = "stay", grid = [0, 8, 12, 16, 40], bins = 4 },
]`

// One challenge has a target of every kind, and subgroups. A hospital misses a score, which is made again when it is
// back. It then lies about its last table alone, and is left out. That model goes to a final.
func TestAllKindsOfTargetTogetherUpToTheFinal(t *testing.T) {
	const hospitals, liar = 10, 9
	labels := []string{"days", "edema", "grade", "stay"}
	c := layOut(t, setup{hospitals: hospitals})
	each(slices.Concat(c.Members, c.Hospitals[liar:]), func(n *local.Node) { n.Wrapper = rogue.Command })
	ok(t, c.StartMembers(c.ctx))
	ok(t, c.Admit(c.ctx))
	for h, n := range c.Hospitals {
		cfg, err := settings.ReadConfig(n.Config())
		ok(t, err)
		cfg.Challenges = []hospital.Challenge{{Name: "sepsis", Records: c.write(n.Name+".csv", csvOf("open", h)), FinalRecords: c.write(n.Name+"-final.csv", csvOf("final", h))}}
		ok(t, cfg.Write(n.Config()))
	}
	file := challengeOn(t, "sepsis", `inference = "required"
		rank_by = "c_index"
		silence = "4s"
		subgroups = [{ column = "b", cuts = [0] }]
		`+targetsOfEveryKind)
	file.Closes = &challenge.Time{Time: time.Now().Add(patience)}
	c.admitFile(file)
	ok(t, c.Enrol(c.ctx, c.Hospitals...))
	c.awaitFinal(func(f *client.Final) bool { return len(f.Panel.Seats) == hospitals })
	c.await(func() error { // a hospital that is killed before its second enrolment comes back as a latecomer, and is missed by no score
		_, panel, err := c.Client.Challenge(c.ctx, "sepsis")
		if err == nil && len(panel.Seats) < hospitals {
			err = fmt.Errorf("%d hospitals have enrolled", len(panel.Seats))
		}
		return err
	})
	ok(t, c.Client.Invite(c.ctx, "sepsis", c.Teams[0].Key.TeamCard(c.Teams[0].Name)))
	ok(t, c.Client.Open(c.ctx, "sepsis"))

	c.Hospitals[liar].Kill()
	missed, _ := c.scoreOf("sepsis", modelFor(labels, 1).Model().Bytes())
	c.restart(c.Hospitals[liar])
	var again *client.Receipt
	c.await(func() (err error) {
		again, err = c.Client.Wait(c.ctx, state.RescoreID(missed), nil)
		return err
	})
	if s := again.Score; len(s.Hospitals) != hospitals || len(s.Tables) != 7 || len(s.Subgroups) != 2 {
		t.Fatalf("the second score covers %v, in %d tables", s.Hospitals, len(s.Tables))
	}

	ok(t, rogue.Tell(c.Hospitals[liar].Folder, rogue.Favour))
	model := modelFor(labels, 0).Model().Bytes()
	id, r := c.scoreOf("sepsis", model)
	ok(t, rogue.Tell(c.Hospitals[liar].Folder, ""))
	lie, err := c.Client.Lie(c.ctx, 1)
	ok(t, err)
	if slices.Contains(r.Score.Hospitals, c.Hospitals[liar].Name) || lie.Liar.Name != c.Hospitals[liar].Name {
		t.Fatalf("the score covers %v, and the lie on record is %v", r.Score.Hospitals, lie)
	}
	c.checkTables("open", state.RescoreID(missed), again.Score)
	c.checkTables("open", id, r.Score)

	c.skipToward(file.Closes.Time)
	c.awaitFinal(func(f *client.Final) bool { return f.Challenge.Closed && len(f.Tallies) == 1 })
	r, err = c.Client.Wait(c.ctx, state.FinalistID(id), nil)
	ok(t, err)
	if !r.Score.Final || !r.Score.InferenceProved || r.Score.Proof.Extent == score.Sampled {
		t.Errorf("the final's score is %+v", r.Score)
	}
	c.checkTables("final", state.FinalistID(id), r.Score)
	c.expect("ok inference", "verify", c.write("final.receipt", r.Data), "--model", c.write("model.onnx", model))
	c.expect("is in order", "audit")
}
