package challenge

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// specEndingIn reads a file that ends with these lines. Beside it is a sample with times of whole days.
func specEndingIn(t *testing.T, lines string) (*wire.ChallengeSpec, error) {
	return specBesideSample(t, 100, "noise = { epsilon = 8, teams = 30 }\n"+lines)
}

// specBesideSample is [specEndingIn] for lines that also choose between noise and exact counts, and a sample of any size.
func specBesideSample(t *testing.T, records int, lines string) (*wire.ChallengeSpec, error) {
	sample := "x,days,died\n"
	for i := range records {
		sample += fmt.Sprintf("%d,%d,%d\n", i, 1+i*i, i%2)
	}
	dir := t.TempDir()
	for name, text := range map[string]string{
		"sample.csv": sample,
		"c.toml":     fmt.Sprintf("name = \"c\"\norganiser_key = \"%064d\"\nfeatures = [\"x\"]\n%s", 0, lines),
	} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return Read(filepath.Join(dir, "c.toml"))
}

func TestTargetsAreWrittenBackAsTheyWereRead(t *testing.T) {
	for lines, tables := range map[string]int{
		`labels = ["a", "b", "c"]` + "\n" + `classes = ["no", "yes"]`:                           3,
		`label = "a"` + "\n" + `classes = ["x", "y", "z"]` + "\nbins = 8":                       4,
		`sample = "sample.csv"` + "\n" + `targets = [{ label = "days", event = "died" }]`:       1,
		`targets = [{ label = "n", min = -5, max = 5 }, { label = "a", classes = ["x", "y"] }]`: 2,
	} {
		spec, err := specEndingIn(t, lines)
		if err != nil || len(form.Layout(spec).Predicted()) != tables {
			t.Fatalf("%s: %v", lines, err)
		}
		path := filepath.Join(t.TempDir(), "again.toml")
		if err := os.WriteFile(path, FileOf(spec).Encode(), 0o600); err != nil {
			t.Fatal(err)
		}
		if again, err := Read(path); err != nil || !proto.Equal(again, spec) {
			t.Errorf("%v came back as %v: %v", spec, again, err)
		}
		if first := spec.Targets[0]; first.Event != "" && (first.Resolution != 1 || len(first.Grid) != 8 || first.Grid[3] != 1+49*49) {
			t.Errorf("the sample gave %v", first)
		}
	}
}

// A team that reads 14 labels of a patient learns more than from one, so each count must have 14 times the variance.
func TestFurtherTargetsCountInTheNoise(t *testing.T) {
	sigma := func(labels string) float64 {
		spec, err := specEndingIn(t, "classes = [\"no\", \"yes\"]\nlabels = ["+labels+"]")
		if err != nil {
			t.Fatal(err)
		}
		return form.SizeNoise(spec, 20).Width.Sigma(20)
	}
	one, all := sigma(`"a"`), sigma(`"`+strings.Join(strings.Split("abcdefghijklmn", ""), `", "`)+`"`)
	if ratio := all * all / (one * one); ratio < 13 || ratio > 15 {
		t.Errorf("sigma is %v for one label, and %v for 14", one, all)
	}
}

func TestTargetsThatCannotWorkAreRefusedInPlainWords(t *testing.T) {
	const stay, two = `targets = [{ label = "stay", min = 0, max = 9 }]`, `labels = ["a", "b"]` + "\n" + `classes = ["no", "yes"]`
	for lines, says := range map[string]string{
		`targets = [{ label = "stay" }]`:                                 `the target "stay": give its classes; or for a number, min and max`,
		`targets = [{ label = "stay", max = 9 }]`:                        "give min and a greater max",
		`targets = [{ label = "stay", min = 0, max = inf }]`:             `the target "stay"`,
		`targets = [{ label = "stay", min = 0, max = 9, steps = 999 }]`:  "steps must be from 2 to 128",
		`targets = [{ label = "stay", grid = [0, 2, 1] }]`:               "value 3, which is 1",
		`targets = [{ label = "stay", grid = [0, 1], max = 4 }]`:         "give a grid, or else",
		`targets = [{ label = "days", event = "died" }]`:                 "give a sample with at least 20 events",
		`targets = [{ label = "days", event = "died", max = 900 }]`:      "or give grid",
		`targets = [{ label = "days", event = "died", grid = [-1, 1] }]`: "a time cannot be negative",
		`targets = [{ label = "days", event = "x", grid = [1, 2] }]`:     `each column needs a name of its own, and "x"`,
		`targets = [{ label = "a", classes = ["x", "y"], max = 9 }]`:     "are for a time or a number",
		`labels = ["a", "a"]` + "\n" + `classes = ["no", "yes"]`:         `each column needs a name of its own, and "a"`,
		"label = \"y\"\n" + stay:                                         "leave those out above",
		"label = \"y\"\n" + two:                                          "label or labels, but not both",
		"per_record = true\n" + stay:                                     "the first target has no classes",
		"rank_by = \"auroc\"\n" + stay:                                   "rank_by must be one of",
		"rare_classes = [\"yes\"]\nrare_share = 0.1\n" + two:             "a challenge's only target",
		"subgroups = [{ column = \"stay\", cuts = [1] }]\n" + stay:       `each column needs a name of its own, and "stay"`,
		`targets = [{ label = "n", min = 0, max = 9, steps = 128, bins = 64 }]` + "\n" + `subgroups = [{ column = "x", cuts = [1] }]`: "or a coarser grid",
	} {
		if _, err := specEndingIn(t, lines); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("%s\nwant %q, got %v", lines, says, err)
		}
	}
}

// Only counted errors can show a rare wild prediction, so any other table has its errors, and its rank, under other names.
func TestErrorsThatCannotShowAWildPredictionAreNamedClipped(t *testing.T) {
	for _, c := range []struct {
		noisy        bool
		bins         uint32
		rankBy, want string
	}{
		{false, 64, "", "mae"}, {false, 32, "r2", "r2"}, {false, 16, "", "mae"}, {true, 16, "", "clipped_mae"},
		{true, 64, "rmse", "clipped_rmse"}, {true, 16, "clipped_r2", "clipped_r2"},
	} {
		f := File{Name: "c", OrganiserKey: strings.Repeat("00", 32), Features: []string{"x"}, RankBy: c.rankBy, Noise: NoNoise(), Targets: []Target{
			{Label: "a", Grid: []float32{0, 1, 2}}, {Label: "b", Grid: []float32{0, 1, 2}, Bins: &c.bins},
		}}
		if c.noisy {
			f.Noise = &Noise{Epsilon: 8, Teams: 30}
		}
		spec, err := f.Spec()
		if err != nil {
			t.Fatal(err)
		}
		for _, m := range metrics.Of(form.Layout(spec).Predicted()) {
			if spec.RankBy != c.want || strings.HasPrefix(m.Name, "clipped_") != strings.HasPrefix(c.want, "clipped_") {
				t.Errorf("%+v ranks by %s, and has %s", c, spec.RankBy, m.Name)
			}
		}
	}
}

func TestDefaultTablesAreAsFineAsAScoreHasRoomFor(t *testing.T) {
	const time, number = `targets = [{ label = "days", event = "died" }]`, `targets = [{ label = "n", min = 0, max = 90 }]`
	const two, four = "\n" + `subgroups = [{ column = "x", cuts = [50] }]`, "\n" + `subgroups = [{ column = "x", cuts = [25, 50, 75] }]`
	for lines, want := range map[string][2]int{time: {48, 24}, time + four: {24, 24}, number: {64, 16}, number + two: {64, 16}} {
		spec, err := specBesideSample(t, 500, "sample = \"sample.csv\"\nnoise = \"off\"\n"+lines)
		if err != nil {
			t.Fatal(err)
		}
		if made := spec.Targets[0]; [2]int{len(made.Grid), int(made.Bins)} != want {
			t.Errorf("with %s, there are %d steps and %d bins", lines, len(made.Grid), made.Bins)
		}
	}
}

// Each member works out the grid, and they must approve the same terms. This can only fail where products are fused: on arm64, or with GOAMD64=v3.
func TestEveryProcessorFindsTheSameGridForANumber(t *testing.T) {
	spec, err := specBesideSample(t, 100, "noise = \"off\"\n"+`targets = [{ label = "n", min = -10, max = 100, steps = 100 }]`)
	if err != nil {
		t.Fatal(err)
	}
	if point := spec.Targets[0].Grid[9]; point != 0 {
		t.Errorf("the tenth point is %v", point)
	}
}

func TestANumbersErrorsAreCountedWhereverAScoreHasRoom(t *testing.T) {
	for subgroups, wantSteps := range map[int]int32{0: 900_000, 8: 900_000, 15: 90_000, 22: 9000, 30: 900, 49: 90} {
		f := File{Name: "c", OrganiserKey: strings.Repeat("00", 32), Features: []string{"x"}, Noise: NoNoise(), Targets: []Target{{Label: "n", Min: new(0.0), Max: new(90.0)}}}
		for cut := 1; cut < subgroups; cut++ {
			if cut == 1 {
				f.Subgroups = []Grouping{{Column: "x"}}
			}
			f.Subgroups[0].Cuts = append(f.Subgroups[0].Cuts, float32(cut))
		}
		spec, err := f.Spec()
		if err != nil {
			t.Fatal(err)
		}
		if made := spec.Targets[0]; made.ErrorScale.GetHigh() != wantSteps || made.Clipped || CheckAdmissible(spec) != nil {
			t.Errorf("with %d subgroups, got %v", subgroups, made)
		}
		for _, fromVersion1 := range []bool{false, true} {
			if fromVersion1 {
				spec.Targets[0].ErrorScale, spec.Targets[0].Clipped, spec.RankBy = nil, false, "mae"
			}
			again, err := Read(writeIn(t, t.TempDir(), "c.toml", string(FileOf(spec).Encode())))
			if err != nil || !proto.Equal(again, spec) || (CheckAdmissible(again) != nil) != fromVersion1 {
				t.Errorf("%v came back as %v: %v", spec, again, err)
			}
		}
	}
}

// F341, F536. The sample's longest time is 9802.
func TestATimesMaxIsRefusedOnlyInANewChallenge(t *testing.T) {
	const terms = "noise = 'off'\nsample = 'sample.csv'\ntargets = [{ label = 'x2', min = 0, max = 9 }, { label = 'days', event = 'died'%s }]"
	sample := "x,x2,days,died\n"
	for i := range 100 {
		sample += fmt.Sprintf("%d,%d,%d,%d\n", i, i%9, 1+i*i, i%2)
	}
	dir := t.TempDir()
	writeIn(t, dir, "sample.csv", sample)
	fileWith := func(setting string) string {
		return writeIn(t, dir, "c.toml", fmt.Sprintf("name = 'c'\norganiser_key = '%064d'\nfeatures = ['x']\n"+terms, 0, setting))
	}
	without, err := ReadProposed(fileWith(""))
	if err != nil {
		t.Fatal(err)
	}
	for _, most := range []int{365, 9802, 20000} {
		path := fileWith(fmt.Sprint(", max = ", most))
		if _, err := ReadProposed(path); !strings.Contains(fmt.Sprint(err), "censors nothing, so leave it out") {
			t.Errorf("a new challenge with max = %d gives %v", most, err)
		}
		if spec, err := Read(path); err != nil || !proto.Equal(spec, without.Spec) {
			t.Errorf("an admitted one with max = %d has other terms: %v", most, err)
		}
	}
}
