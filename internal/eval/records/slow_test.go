package records

import (
	"archive/zip"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func sectionOf(file []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(file), 0, int64(len(file)))
}

// A sample can have millions of wrong labels.
func TestTheClassesAreNotListedAgainForEachWrongLabel(t *testing.T) {
	const rows = 1000
	schema := Schema{Features: []string{"x"}, Targets: []*wire.Target{target.Numbered(target.MaxClasses, 0)}}
	file := []byte("x,label\n" + strings.Repeat("1,z\n", rows))
	allocations := testing.AllocsPerRun(1, func() {
		b := newBuilder(schema, true, int64(len(file)))
		if err := readCSV(sectionOf(file), b); err != nil || b.bad.Count != rows {
			t.Errorf("got %v and %d bad cells", err, b.bad.Count)
		}
	})
	if allocations > rows*target.MaxClasses/4 {
		t.Errorf("%d wrong labels took %v allocations", rows, allocations)
	}
}

// To go through this header once for each column takes hundreds of times as long.
func TestColumnsAreFoundInOnePassOverTheHeader(t *testing.T) {
	header, wanted := make([]string, 1<<20), make([]column, 1<<15)
	for i := range wanted {
		wanted[i].name = fmt.Sprint(i)
		header[len(header)-1-i] = wanted[i].name
	}
	before := timeSpent()
	found, err := newBuilder(Schema{}, false, 0).locate(wanted, header)
	if err != nil || found[1].index != len(header)-2 {
		t.Fatalf("the columns were not found (%v)", err)
	}
	if spent := timeSpent() - before; spent > 10*time.Second {
		t.Errorf("it took %v of the processor", spent)
	}
}

// oneRecord returns an .npz file with one feature, and arrays that each have this name, type and value.
func oneRecord(t *testing.T, arrays ...[3]string) *bytes.Buffer {
	file := new(bytes.Buffer)
	archive := zip.NewWriter(file)
	for _, a := range append(arrays, [3]string{imagesArray, "|u1", "\x01"}) {
		head := fmt.Sprintf("{'descr': '%s', 'fortran_order': False, 'shape': (1,), }", a[1])
		w, err := archive.CreateHeader(&zip.FileHeader{Name: a[0] + ".npy"})
		if err != nil {
			t.Fatal(err)
		}
		fmt.Fprintf(w, "\x93NUMPY\x01\x00%c\x00%s%s", len(head), head, a[2])
	}
	if err := archive.Close(); err != nil {
		t.Fatal(err)
	}
	return file
}

func TestASubnormalDoubleIsNoLabel(t *testing.T) {
	schema := Schema{Features: []string{"x"}, Targets: []*wire.Target{{Label: "y", Grid: []float32{-1, 0, 1}, Bins: 2}}}
	for value, want := range map[float64]error{0: nil, 0x1p-1022: nil, -1e-45: nil, 5e-324: errSubnormal, -1e-310: errSubnormal} {
		file := oneRecord(t, [3]string{"y", "<f8", string(binary.LittleEndian.AppendUint64(nil, math.Float64bits(value)))})
		if err := readNPZ(sectionOf(file.Bytes()), newBuilder(schema, true, int64(file.Len()))); !errors.Is(err, want) {
			t.Errorf("for %v, got %v", value, err)
		}
	}
}

// Each target would otherwise unpack the same gigabytes again.
func TestArraysThatShareTheirBytesAreRefused(t *testing.T) {
	file := oneRecord(t, [3]string{"y", "<U999", "a" + strings.Repeat("\x00", 3995)}, [3]string{"z", "<U999"})
	const entryBytes = 46 // in the directory, before the name
	entry := func(name string) []byte {
		return file.Bytes()[bytes.LastIndex(file.Bytes(), []byte(name))-entryBytes:][:entryBytes]
	}
	copy(entry("z.npy"), entry("y.npy"))
	schema := Schema{Features: []string{"x"}, Targets: append(target.Classification("y", "a", "b"), target.Classification("z", "a", "b")...)}
	if err := readNPZ(sectionOf(file.Bytes()), newBuilder(schema, true, int64(file.Len()))); !errors.Is(err, errDamagedArray) {
		t.Errorf("got %v", err)
	}
}
