package records

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

var (
	schema     = Schema{Features: []string{"bmi", "age"}, Targets: []*wire.Target{{Label: "outcome", Classes: []string{"well", "ill"}}}}
	extensions = []string{".csv", ".parquet"}
)

func tempFile(t testing.TB, name string, content []byte) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func csvFile(t *testing.T, text string) string { return tempFile(t, "set.csv", []byte(text)) }

func parquetFile[Row any](t *testing.T, rows ...Row) string {
	t.Helper()
	var file bytes.Buffer
	if err := parquet.Write(&file, rows); err != nil {
		t.Fatal(err)
	}
	return tempFile(t, "set.parquet", file.Bytes())
}

func mustLoad(t testing.TB, path string, schema Schema) *Set {
	t.Helper()
	set, err := Load(path, schema)
	if err != nil {
		t.Fatal(err)
	}
	return set
}

func randomSet(records, width int) *Set {
	random := rand.New(rand.NewPCG(1, 2))
	set := &Set{Schema: Schema{Targets: []*wire.Target{{Label: "y", Classes: []string{"a", "b, with a comma", "c"}}}}}
	for i := range width {
		set.Schema.Features = append(set.Schema.Features, fmt.Sprint("x", i))
	}
	for i := range records {
		for range width {
			set.Features = append(set.Features, float32(random.NormFloat64()))
		}
		set.Labels = append(set.Labels, random.IntN(3))
		set.IDs = append(set.IDs, fmt.Sprint("p", i))
	}
	return set
}

func saved(t testing.TB, set *Set, extension string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "set"+extension)
	if err := set.Save(path); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestSaveThenLoad(t *testing.T) {
	want := randomSet(rowGroupRows+cursorValues+1, 2)
	copy(want.Features, []float32{7.038531e-26, math.Float32frombits(0x15ae43fd), math.MaxFloat32, math.SmallestNonzeroFloat32})
	for _, extension := range extensions {
		if got := mustLoad(t, saved(t, want, extension), want.Schema); !reflect.DeepEqual(got, want) {
			t.Errorf("%s: the set changed", extension)
		}
	}
}

func TestFormatsAgree(t *testing.T) {
	type row struct {
		Messages []string `parquet:"notes,list"`
		ID       int64    `parquet:"id"`
		Age      uint32   `parquet:"age"`
		Outcome  string   `parquet:"outcome"`
		BMI      *float64 `parquet:"bmi,optional,snappy"`
	}
	want := &Set{Schema: schema, Features: []float32{22.1, 3e9, 0, 7}, Labels: []int{1, 0}, IDs: []string{"11", "12"}}
	for _, path := range []string{
		csvFile(t, "\uFEFF\"id\",age, outcome,note,bmi\r\n11,3000000000,ill,\"two\nlines\", 22.1\r\n12,7,well,,-0"),
		parquetFile(t, row{[]string{"a", "b"}, 11, 3e9, "ill", new(22.1)}, row{nil, 12, 7, "well", new(math.Copysign(0, -1))}),
	} {
		got := mustLoad(t, path, schema)
		if !reflect.DeepEqual(got, want) || math.Signbit(float64(got.Features[2])) {
			t.Errorf("%s: got %+v, want %+v", path, got, want)
		}
		if counts := got.ClassCounts(); !slices.Equal(counts, []int{1, 1}) {
			t.Errorf("%s: class counts are %v", path, counts)
		}
	}
}

func TestLoadUnlabelled(t *testing.T) {
	set, err := LoadUnlabelled(csvFile(t, "age,bmi\n1,True\n"), schema)
	if err != nil || set.Labels != nil || !slices.Equal(set.Features, []float32{1, 1}) {
		t.Fatalf("got %+v, %v", set, err)
	}
	for _, extension := range extensions {
		if again, err := LoadUnlabelled(saved(t, set, extension), schema); err != nil || !reflect.DeepEqual(again, set) {
			t.Errorf("%s: got %+v, %v", extension, again, err)
		}
	}
}

func TestBadRowIsNamed(t *testing.T) {
	const start = "id,age,bmi,outcome\na,1,2,well\n"
	type row struct {
		Age     *float64 `parquet:"age,optional"`
		BMI     float32  `parquet:"bmi"`
		Outcome string   `parquet:"outcome"`
	}
	good := row{Age: new(1.0), Outcome: "well"}
	for name, c := range map[string]struct{ path, want string }{
		"empty":            {csvFile(t, start+"b,,2,ill"), `row 2 (line 3), column "age": the cell is empty`},
		"text":             {csvFile(t, start+"b,1,secret,ill"), `column "bmi": not a number`},
		"NaN":              {csvFile(t, start+"b,NaN,2,ill"), `column "age": not a finite`},
		"infinite":         {csvFile(t, start+"b,-Inf,2,ill"), `column "age": not a finite`},
		"beyond float32":   {csvFile(t, start+"b,1e39,2,ill"), `column "age": not a finite`},
		"unknown class":    {csvFile(t, start+"b,1,2,secret"), `column "outcome": not one of`},
		"index too large":  {csvFile(t, start+"b,1,2,2"), `column "outcome": not one of`},
		"no id":            {csvFile(t, start+",1,2,ill"), `column "id": the cell is empty`},
		"short":            {csvFile(t, start+"b,1,2"), `row 2 (line 3): wrong number of fields`},
		"Parquet null":     {parquetFile(t, good, row{Outcome: "well"}), `row 2, column "age": the cell is empty`},
		"Parquet NaN":      {parquetFile(t, good, row{Age: new(math.NaN()), Outcome: "well"}), `column "age": not a finite`},
		"Parquet negative": {parquetFile(t, good, row{Age: new(1.0), Outcome: "-1"}), `column "outcome": not one of`},
	} {
		_, err := Load(c.path, schema)
		bad, ok := errors.AsType[*RowError](err)
		if !ok || bad.Row != 2 || !strings.Contains(bad.Error(), c.want) || strings.Contains(bad.Error(), "secret") {
			t.Errorf("%s: got %v, want %s", name, err, c.want)
		}
	}
}

func TestBadTableIsRefused(t *testing.T) {
	type decimal struct {
		Age int32 `parquet:"age,decimal(2:9)"`
	}
	type list struct {
		Age []float32 `parquet:"age"`
	}
	for want, path := range map[string]string{
		"must name the columns":         csvFile(t, ""),
		"has no records":                csvFile(t, "age\n"),
		`no column named "age"`:         csvFile(t, "years\n1\n"),
		"two columns are named":         csvFile(t, "age,age\n1,2\n"),
		"not a Parquet file":            tempFile(t, "set.parquet", []byte("age\n1\n")),
		"end in .csv, .parquet or .npz": tempFile(t, "set.xlsx", nil),
		"has type DECIMAL":              parquetFile(t, decimal{4250}),
		"one value in each row":         parquetFile(t, list{[]float32{1, 2}}),
	} {
		if _, err := LoadUnlabelled(path, Schema{Features: []string{"age"}}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestBadSchemaIsRefused(t *testing.T) {
	x, classes := []string{"x"}, []string{"a", "b"}
	of := func(features []string, label string, classes []string, groupings ...Grouping) Schema {
		return Schema{Features: features, Targets: []*wire.Target{{Label: label, Classes: classes}}, Groupings: groupings}
	}
	for _, bad := range []Schema{
		of(nil, "y", classes), of(x, "", classes), of(x, "x", classes), of(x, IDColumn, classes),
		of([]string{"x", "x"}, "y", classes), of(x, "y", x), of(x, "y", []string{"a", "a"}),
		of(x, "y", classes, Grouping{Column: "y"}),
	} {
		if bad.Validate() == nil {
			t.Errorf("%+v was accepted", bad)
		}
	}
}

// With classes named 1 to 3, a file labelled 0 to 2 must not load with two of
// its classes merged.
func TestIndexIsRefusedAmongNumericNames(t *testing.T) {
	grades := Schema{Features: []string{"x"}, Targets: []*wire.Target{{Label: "y", Classes: []string{"1", "2", "3"}}}}
	if set := mustLoad(t, csvFile(t, "x,y\n0,1\n0,3\n"), grades); !slices.Equal(set.Labels, []int{0, 2}) {
		t.Errorf("labels are %v", set.Labels)
	}
	if _, err := Load(csvFile(t, "x,y\n0,0\n0,1\n"), grades); err == nil {
		t.Error("an index was accepted")
	}
}

func TestCommitmentBindsEverything(t *testing.T) {
	salt := [32]byte{1}
	original := randomSet(3, 2).Commitment(salt)
	// Hospitals have this hash on the ledger, so its layout must never change.
	frozen := &Set{Schema: schema, Features: []float32{1.5, -2}, Labels: []int{1}, IDs: []string{"p"}}
	if got := fmt.Sprintf("%x", frozen.Commitment(salt)); got != "10da15e071f895823e4f342676149cc0175348a05b40b14e4cdc334f9e2c26b4" {
		t.Errorf("the layout changed: %s", got)
	}
	if randomSet(3, 2).Commitment([32]byte{2}) == original {
		t.Error("the salt is not bound")
	}
	for name, change := range map[string]func(*Set){
		"a feature":          func(s *Set) { s.Features[5] = math.Nextafter32(s.Features[5], 9) },
		"a label":            func(s *Set) { s.Labels[2] = (s.Labels[2] + 1) % 3 },
		"an id":              func(s *Set) { s.IDs[2] = "q" },
		"having ids":         func(s *Set) { s.IDs = nil },
		"a name's end":       func(s *Set) { s.Schema.Features = []string{"x0x", "1"} },
		"the label's name":   func(s *Set) { s.Schema.Targets[0].Label = "z" },
		"the classes' order": func(s *Set) { slices.Reverse(s.Schema.Targets[0].Classes) },
	} {
		set := randomSet(3, 2)
		change(set)
		if set.Commitment(salt) == original {
			t.Errorf("%s is not bound", name)
		}
	}
}

func TestLookAlikesAreMoreThanChanceExplains(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func(size, values int) *Set {
		s := &Set{Schema: Schema{Features: []string{"x"}}, Labels: make([]int, size)}
		for range size {
			s.Features = append(s.Features, float32(random.IntN(values)))
		}
		return s
	}
	for _, values := range []int{2, 100, 1000, 10_000, 100_000, 1 << 24} {
		for _, size := range []int{30, 1000, 10_000} {
			if n := LookAlikes(draw(size, values), draw(1000, values)); n != 0 {
				t.Errorf("%d and 1000 different patients with %d values have %d look-alikes", size, values, n)
			}
		}
	}
	a, b := draw(1000, 1<<24), draw(1000, 1<<24)
	copy(b.Features, a.Features[:100])
	if n := LookAlikes(a, b); n != 100 {
		t.Errorf("100 patients in both sets gave %d look-alikes", n)
	}
}

func TestOverlap(t *testing.T) {
	a := &Set{Schema: Schema{Features: []string{"x", "y"}}, Features: []float32{1, 2, 3, 4}, IDs: []string{"p", "q"}}
	for name, c := range map[string]struct {
		columns  string
		features []float32
		ids      []string
		want     int
	}{
		"same id, other features": {"x y", []float32{8, 8, 9, 9}, []string{"q", "r"}, 1},
		"other id, same features": {"x y", []float32{1, 2}, []string{"r"}, 0},
		"columns swapped":         {"y x", []float32{4, 3, 2, 1, 1, 2}, nil, 2},
		"a column added":          {"z y x", []float32{9, 2, 1}, nil, 1},
		"one value differs":       {"x y", []float32{1, 2.0000002}, nil, 0},
		"no column shared":        {"v w", []float32{1, 2}, nil, 0},
	} {
		b := &Set{Schema: Schema{Features: strings.Fields(c.columns)}, Features: c.features, IDs: c.ids}
		if got := Overlap(a, b); got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}

func BenchmarkLoad(b *testing.B) {
	set := randomSet(500_000, 32)
	for _, extension := range extensions {
		path := saved(b, set, extension)
		b.Run(extension, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				mustLoad(b, path, set.Schema)
			}
		})
	}
}
