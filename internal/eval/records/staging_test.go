package records

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
)

// wideTable returns a file whose first row group is just large enough to be staged, and whose second is not.
// Feature x0 has categories, and x1 may be missing. The cells that are given by row and column take the place of good ones.
func wideTable(t *testing.T, cells map[[2]int]parquet.Value) (string, Schema) {
	const width, rows = 2000, mostOpenCells/2000 + 1
	schema, fields := randomSet(1, width).Schema, parquet.Group{"y": parquet.String()}
	schema.Columns = map[string]Column{"x0": {Categories: []string{"a", "b"}}, "x1": {Missing: true}}
	for _, name := range schema.Features {
		fields[name] = parquet.Leaf(parquet.DoubleType)
	}
	fields["x0"] = parquet.String()
	var file bytes.Buffer
	layout := parquet.NewSchema("records", fields)
	w := parquet.NewWriter(&file, layout, parquet.PageBufferSize(4<<10))
	for _, group := range [][2]int{{0, rows}, {rows, rows + 3}} {
		for i, column := range w.ColumnWriters() {
			name, values := layout.Fields()[i].Name(), []parquet.Value(nil)
			feature := slices.Index(schema.Features, name)
			for row := group[0]; row < group[1]; row++ {
				value, given := cells[[2]int{row, feature}]
				if !given {
					value = parquet.DoubleValue(float64(row*width + feature - 5000))
				}
				if !given && feature <= 0 {
					value = parquet.ByteArrayValue([]byte("a"))
				}
				values = append(values, value.Level(0, 0, i))
			}
			if _, err := column.WriteRowValues(values); err != nil {
				t.Fatal(err)
			}
		}
		if err := w.Flush(); err != nil {
			t.Fatal(err)
		}
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	return tempFile(t, "set.parquet", file.Bytes()), schema
}

func TestAStagedRowGroupGivesTheSameTableAndTheSameFaults(t *testing.T) {
	text, number := func(s string) parquet.Value { return parquet.ByteArrayValue([]byte(s)) }, parquet.DoubleValue
	for name, cells := range map[string]map[[2]int]parquet.Value{
		"good": {{1, 0}: text("b"), {2, 1}: number(math.NaN()), {3, 1}: number(float64(math.Float32frombits(firstFault))), {4, 2}: number(-math.MaxFloat32)},
		"bad":  {{1, 7}: number(math.NaN()), {2, -1}: text("z"), {3, 0}: text("c"), {4, 0}: text(""), {5, 0}: text("d"), {1050, 7}: number(1e300)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path, schema := wideTable(t, cells)
			want, wantErr := Load(path, schema)
			schema.Scratch = filepath.Join(t.TempDir(), "new")
			got, err := LoadWith(path, schema, &testOverflow{takes: true})
			if fmt.Sprint(err) != fmt.Sprint(wantErr) || (err == nil) != (name == "good") {
				t.Fatalf("got %v, want %v", err, wantErr)
			}
			sameBits := func(a, b float32) bool { return math.Float32bits(a) == math.Float32bits(b) }
			if err == nil && (!slices.EqualFunc(got.Features, want.Features, sameBits) || !slices.Equal(got.Labels, want.Labels)) {
				t.Error("the set changed")
			}
			if left, err := os.ReadDir(schema.Scratch); err != nil || len(left) > 0 {
				t.Errorf("nothing was staged, or it left %v: %v", left, err)
			}
		})
	}
}

func TestARowGroupThatCannotFitIsNotStagedAtAll(t *testing.T) {
	b := newBuilder(Schema{Scratch: t.TempDir()}, true, 0)
	if _, err := b.stage(1<<30, nil, make([]cursor, 1)); err != errTooLarge {
		t.Errorf("for a small file, got %v", err)
	}
	b.room = math.MaxInt64
	if _, err := b.stage(1<<58, nil, make([]cursor, 1)); !strings.Contains(fmt.Sprint(err), "make room on that disk") {
		t.Errorf("got %v", err)
	}
}

func TestAFooterThatWouldFillAHospitalIsRefused(t *testing.T) {
	type row struct {
		X float32 `parquet:"x0"`
		Y string  `parquet:"y"`
	}
	var file bytes.Buffer
	if err := parquet.Write(&file, []row{{1, "a"}}, parquet.KeyValueMetadata("note", strings.Repeat("a", 16<<20))); err != nil {
		t.Fatal(err)
	}
	path, schema := tempFile(t, "set.parquet", file.Bytes()), randomSet(1, 1).Schema
	mustLoad(t, path, schema)
	if _, err := LoadWith(path, schema, &testOverflow{}); !strings.Contains(fmt.Sprint(err), "a larger row_group_size") {
		t.Errorf("got %v", err)
	}
}
