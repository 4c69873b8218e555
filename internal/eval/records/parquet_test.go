package records

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/delta"
)

// A note stands for what pandas says of each column. The many row groups alone make a footer that is small enough.
func TestALargeFooterIsReadOnlyIfItDescribesFewColumns(t *testing.T) {
	type row struct {
		X float32 `parquet:"x0"`
		Y string  `parquet:"y"`
	}
	for groups, refused := range map[int]bool{1: false, fewChunks / 2: false, fewChunks/2 + 1: true} {
		var file bytes.Buffer
		rows, note := make([]row, groups), parquet.KeyValueMetadata("note", strings.Repeat("a", 8<<20))
		for i := range rows {
			rows[i].Y = "a"
		}
		if err := parquet.Write(&file, rows, note, parquet.MaxRowsPerRowGroup(1), parquet.PageBufferSize(64)); err != nil {
			t.Fatal(err)
		}
		_, err := LoadWith(tempFile(t, "set.parquet", file.Bytes()), randomSet(1, 1).Schema, &testOverflow{})
		if (err != nil) != refused || (refused && !strings.Contains(err.Error(), "only the columns that are needed")) {
			t.Errorf("with %d row groups, got %v", groups, err)
		}
	}
}

// fastparquet writes each column of a row group as one page, however long it is.
func TestALongRowGroupOfFewColumnsIsStaged(t *testing.T) {
	b := newBuilder(Schema{Scratch: t.TempDir()}, true, 0)
	b.overflow = &testOverflow{}
	if !b.stages(mostOpenCells/7+1, 7) || b.stages(mostOpenCells/7, 7) {
		t.Error("the number of cells did not decide it")
	}
}

// wideDeltas encodes 32-bit integers as DuckDB does, with 64-bit arithmetic.
type wideDeltas[T int32 | uint32] struct{ *delta.BinaryPackedEncoding }

func (e wideDeltas[T]) EncodeInt32(dst []byte, values []int32) ([]byte, error) {
	var wide []int64
	for _, v := range values {
		wide = append(wide, int64(T(v)))
	}
	return e.EncodeInt64(dst, wide)
}

// fromDuckDB writes a column x of some type as DuckDB does with PARQUET_VERSION v2, and reads it.
func fromDuckDB[T int32 | uint32](t *testing.T, kind parquet.Node, values ...T) (*Set, error) {
	var file bytes.Buffer
	layout := parquet.NewSchema("records", parquet.Group{"x": parquet.Encoded(kind, wideDeltas[T]{&parquet.DeltaBinaryPacked})})
	w := parquet.NewWriter(&file, layout, parquet.CreatedBy("DuckDB", "v2.0.1", "0"))
	for _, v := range values {
		if _, err := w.WriteRows([]parquet.Row{{parquet.Int32Value(int32(v)).Level(0, 0, 0)}}); err != nil {
			t.Fatal(err)
		}
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	return LoadUnlabelled(tempFile(t, "set.parquet", file.Bytes()), oneFeature)
}

func TestDeltasOfOver32BitsAreNeverReadAsOtherNumbers(t *testing.T) {
	refused := func(set *Set, err error) {
		if err == nil {
			t.Errorf("got %v", set.Features)
		} else if !strings.Contains(err.Error(), "cast it to BIGINT") {
			t.Error(err)
		}
	}
	refused(fromDuckDB[int32](t, parquet.Int(32), 70, math.MinInt32, 71, 72, 73))
	refused(fromDuckDB[uint32](t, parquet.Uint(32), 0, 1<<31, 0, 1, 2))
	set, err := fromDuckDB[int32](t, parquet.Int(32), -1, math.MinInt32, -1, -2, -3)
	if err != nil || !slices.Equal(set.Features, []float32{-1, math.MinInt32, -1, -2, -3}) {
		t.Errorf("for values that are just near enough, got %v and %v", set, err)
	}
}

func TestAPageThatCannotBeReadIsNotQuoted(t *testing.T) {
	const cell = 3416687512
	_, err := fromDuckDB[uint32](t, parquet.Uint(32), cell)
	if said := fmt.Sprint(err); !strings.Contains(said, `column "x"`) || strings.Contains(said, fmt.Sprint(cell)) {
		t.Errorf("got %v", err)
	}
}
