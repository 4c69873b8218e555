package challenge

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/training"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const wardsSample = "age,ward,platelets,y\n61,surgical,250000,no\n70,None,,yes\n55, NA ,NaN,no\n"

var wards = `name = "wards"
organiser_key = "` + strings.Repeat("01", 32) + `"
features = ["age", "ward", "platelets"]
label = "y"
classes = ["no", "yes"]
noise = "off"
sample = "sample.csv"
missing = true
columns.age = { unit = "years", description = "On admission", missing = false }
columns.ward = { categories = ["None", "medical", "surgical"] }
`

func writeIn(t *testing.T, folder, name, text string) string {
	path := filepath.Join(folder, name)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func readWards(t *testing.T) (spec *wire.ChallengeSpec, folder string) {
	folder = t.TempDir()
	writeIn(t, folder, "sample.csv", wardsSample)
	spec, err := Read(writeIn(t, folder, "challenge.toml", wards))
	if err != nil {
		t.Fatal(err)
	}
	return spec, folder
}

func TestATableWithGapsAndCategories(t *testing.T) {
	spec, folder := readWards(t)
	if again, err := Read(writeIn(t, folder, "again.toml", string(FileOf(spec).Encode()))); err != nil || !proto.Equal(again, spec) {
		t.Errorf("its own file gives %v, %v", again, err)
	}
	want := []Entry{
		{"age", "a number, in years", "On admission"},
		{"ward", "None (0), medical (1), surgical (2); may be missing", ""},
		{"platelets", "a number; may be missing", ""},
	}
	if got := Dictionary(spec); !slices.Equal(got, want) {
		t.Errorf("the dictionary is %q", got)
	}
	schema := SchemaOn(form.TestPanel("wards"), spec)
	set, err := records.Load(filepath.Join(folder, "sample.csv"), schema)
	if err != nil {
		t.Fatal(err)
	}
	integers, err := Integers(spec, set)
	if want := []int32{61000, 2, 250000, 70000, 0, -8000001, 55000, -1, -8000001}; err != nil || !slices.Equal(integers, want) {
		t.Fatalf("got %v, %v", integers, err)
	}
	if values := Values(spec, integers); values[2] != 250000 || !math.IsNaN(float64(values[7])) {
		t.Errorf("a model that is not proved gets %v", values)
	}
	for _, name := range []string{"copy.csv", "copy.parquet"} {
		if err := set.Save(filepath.Join(folder, name)); err != nil {
			t.Fatal(err)
		}
		if copied, err := records.Load(filepath.Join(folder, name), schema); err != nil || copied.Commitment([32]byte{}) != set.Commitment([32]byte{}) {
			t.Errorf("%s holds other records: %v", name, err)
		}
	}
	if _, err := training.NewPlan(new(wire.JobSpec), spec); !strings.Contains(fmt.Sprint(err), "must be coded") {
		t.Errorf("training gives %v", err)
	}
}

func TestEveryBadCellIsListedAndNoneQuoted(t *testing.T) {
	spec, folder := readWards(t)
	schema := SchemaOn(form.TestPanel("wards"), spec)
	schema.Groupings = []records.Grouping{{Column: "age", Values: []string{"young", "old"}, Cuts: []float32{60}}}
	path := writeIn(t, folder, "bad.csv", "age,ward,platelets,y\n61,Secret,1,\n62,1,1,no\n9999,medical,secret,no\n64,secret,1,no\n")
	_, err := records.Load(path, schema)
	want := path + `: 6 cells are wrong:
  rows 1-2, 4, column "ward": not one of the categories ["None" "medical" "surgical"]
  row 1 (line 2), column "y": the cell is empty; fill it in or remove the row
  row 3 (line 4), column "age": the challenge's scale runs from -8000 to 8000; check the value and its unit
  row 3 (line 4), column "platelets": not a number; write plain digits, with any minus sign as a hyphen in front, and no thousands separator, unit or other text`
	if fmt.Sprint(err) != want {
		t.Errorf("got %v", err)
	}

	set, _ := LoadSample(filepath.Join(folder, "sample.csv"), spec)
	path = filepath.Join(folder, "gaps.parquet")
	if err := set.Save(path); err != nil {
		t.Fatal(err)
	}
	schema.Columns = nil
	_, err = records.Load(path, schema)
	if !strings.Contains(fmt.Sprint(err), "5 cells are wrong") || !strings.Contains(err.Error(), `rows 2-3, column "platelets"`) {
		t.Errorf("from Parquet, got %v", err)
	}
}

func TestTheLedgerRefusesADictionaryThatDoesNotFit(t *testing.T) {
	spec, _ := readWards(t)
	for want, spoil := range map[string]func(*wire.ChallengeSpec){
		"order": func(s *wire.ChallengeSpec) {
			slices.Reverse(s.Columns)
			s.Inference, s.Scales, s.MaxProofCost, s.ProofSample = 0, nil, 0, 0
		},
		`"age" does`:   func(s *wire.ChallengeSpec) { s.Scales[0].Missing = true },
		`"ward" does`:  func(s *wire.ChallengeSpec) { s.Scales[1].High++ },
		"category":     func(s *wire.ChallengeSpec) { s.Columns[1].Categories[0] = "medical" },
		"shorten them": func(s *wire.ChallengeSpec) { s.Columns[0].Description = strings.Repeat("x", 1<<16) },
	} {
		spoilt := proto.CloneOf(spec)
		spoil(spoilt)
		if err := form.CheckSpec(spoilt); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func TestCountsOfCellsFitTheDefaultsWithNoSample(t *testing.T) {
	for _, c := range []struct {
		name, unit string
		value      float32
	}{
		{"platelets", "", 250_000}, {"d1_platelets_max", "", 1_850_000}, {"PlateletCount", "", 250_000}, {"PLT", "/mm3", 250_000},
		{"lab_7", "per microlitre", 250_000}, {"wbc", "", 11_000}, {"wbc", "", 7.5},
		{"mean_platelet_volume", "fL", 9.725}, {"platelets", "10^9/L", 250.5}, {"ph", "", 7.355},
	} {
		f := &File{Name: "c", Noise: NoNoise(), OrganiserKey: strings.Repeat("00", 32), Features: []string{c.name}, Label: "y", Classes: []string{"no", "yes"},
			Columns: map[string]*Column{c.name: {Unit: c.unit}}}
		spec, err := f.Spec()
		if err != nil {
			t.Fatal(err)
		}
		integers, err := Integers(spec, &records.Set{Schema: Schema(spec), Features: []float32{c.value}})
		if err != nil || Values(spec, integers)[0] != c.value {
			t.Errorf("%s in %q does not keep %v: %v", c.name, c.unit, c.value, err)
		}
	}
}

func TestAFeatureInSmallUnitsGetsAFinerScaleOrAWarning(t *testing.T) {
	folder := t.TempDir()
	writeIn(t, folder, "sample.csv", "age,ward,platelets,y\n61,None,0.00021,no\n70,None,0.00087,yes\n55,None,,no\n")
	for terms, want := range map[string][]string{"": nil, "default_scale = { min = -8000, max = 8000 }": {"platelets"}} {
		file, err := ReadFile(writeIn(t, folder, "challenge.toml", wards+terms))
		if err != nil {
			t.Fatal(err)
		}
		spec, err := file.Spec()
		if err != nil {
			t.Fatal(err)
		}
		if got := file.CoarseScales(spec); !slices.Equal(got, want) || spec.Scales[0].Decimals != 3 {
			t.Errorf("with %q the scales are %v, and those of %q are coarse", terms, spec.Scales, got)
		}
		if again, err := Read(writeIn(t, folder, "again.toml", string(FileOf(spec).Encode()))); err != nil || !proto.Equal(again, spec) {
			t.Errorf("with %q its own file gives %v, %v", terms, again, err)
		}
	}
}

// A sample never has the greatest value that a hospital holds, and a scale cannot be changed later.
func TestADefaultScaleHasRoomBeyondTheSample(t *testing.T) {
	for values, held := range map[[2]string]float32{{"0", "799"}: 7990, {"0", "801"}: 8010, {"105", "7900"}: 11_140, {"105", "8001"}: 80_010, {"1950", "2020"}: 2000.127} {
		folder := t.TempDir()
		writeIn(t, folder, "sample.csv", fmt.Sprintf("age,ward,platelets,y\n61,None,%s,no\n70,None,%s,yes\n", values[0], values[1]))
		spec, err := Read(writeIn(t, folder, "challenge.toml", wards))
		if err != nil {
			t.Fatal(err)
		}
		integers, err := Integers(spec, &records.Set{Schema: Schema(spec), Features: []float32{61, 0, held}})
		if err != nil || Values(spec, integers)[2] != held {
			t.Errorf("with %v in the sample, the scale %v does not keep %v: %v", values, spec.Scales[2], held, err)
		}
	}
}

// W462.
func TestAScaleThatDropsOneOfTheSamplesDigitsIsNamed(t *testing.T) {
	for platelets, want := range map[string][]string{"49000.25": {"platelets"}, "49000": nil} {
		folder := t.TempDir()
		writeIn(t, folder, "sample.csv", "age,ward,platelets,y\n61.5,None,3,no\n70,None,"+platelets+",yes\n")
		path := writeIn(t, folder, "challenge.toml", wards)
		file, err := ReadFile(path)
		spec, other := Read(path)
		if err != nil || other != nil {
			t.Fatal(err, other)
		}
		if got := file.RoundedFeatures(spec); !slices.Equal(got, want) || file.CoarseScales(spec) != nil {
			t.Errorf("with %s, got %q", platelets, got)
		}
	}
}
