package records

import (
	"archive/zip"
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"
)

var oneFeature = Schema{Features: []string{"x"}}

// The bombs are small files that each claim gigabytes.
var bombs = map[string]func() []byte{
	"images.npz": func() []byte {
		var file bytes.Buffer
		archive, zeros := zip.NewWriter(&file), make([]byte, 1<<20)
		array, _ := archive.Create("images.npy")
		header := "{'descr': '|u1', 'fortran_order': False, 'shape': (268435456, 1), }"
		fmt.Fprintf(array, "\x93NUMPY\x01\x00%c\x00%s", len(header), header)
		for range 256 {
			array.Write(zeros)
		}
		archive.Close()
		return file.Bytes()
	},
	"ids.parquet": func() []byte {
		type row struct {
			X  float32 `parquet:"x,dict"`
			ID string  `parquet:"id,dict,zstd"`
		}
		var file bytes.Buffer
		parquet.Write(&file, slices.Repeat([]row{{ID: strings.Repeat("a", 4000)}}, 400_000))
		return file.Bytes()
	},
	// Its footer has a version, and then a list that claims 100 million columns.
	"footer.parquet": func() []byte {
		footer := binary.AppendUvarint([]byte{0x15, 2, 0x19, 0xfc}, 100_000_000)
		return slices.Concat([]byte("PAR1"), footer, binary.LittleEndian.AppendUint32(nil, uint32(len(footer))), []byte("PAR1"))
	},
	// The library doubles its buffer for as long as an LZ4 page does not decode.
	"page.parquet": func() []byte {
		type row struct {
			X float32 `parquet:"x"`
		}
		var file bytes.Buffer
		parquet.Write(&file, make([]row, 10), parquet.Compression(falseLZ4{&parquet.Lz4Raw}))
		return file.Bytes()
	},
}

type falseLZ4 struct{ compress.Codec }

func (falseLZ4) Encode(_, _ []byte) ([]byte, error) { return []byte{0xff, 0xff}, nil }

// Each is read by a process of its own, whose peak memory, with its children's, the kernel reports.
func TestASmallFileCannotTakeMuchMemory(t *testing.T) {
	const variable = "BOMB"
	if path := os.Getenv(variable); path != "" {
		_, err := LoadUnlabelled(path, oneFeature)
		fmt.Print(err)
		return
	}
	for name, bomb := range bombs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			file := bomb()
			reader := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestASmallFileCannotTakeMuchMemory$")
			reader.Env = append(os.Environ(), variable+"="+tempFile(t, name, file))
			said, err := reader.Output()
			peak := reader.ProcessState.SysUsage().(*syscall.Rusage).Maxrss >> 10
			t.Logf("%d bytes took %d MiB: %s", len(file), peak, said)
			if err != nil || !strings.Contains(string(said), name) || len(file) > 300_000 || (peak > 600 && !raceDetector) {
				t.Errorf("it was not refused cheaply: %v", err)
			}
		})
	}
}

// Each byte of this footer opens a struct in the last. A reader that follows them to the end takes over 300 MiB, and names each in its error.
func TestAReaderDoesNotFollowADeeplyNestedFooter(t *testing.T) {
	footer := append([]byte{0xfc}, bytes.Repeat([]byte{0x1c}, 1<<20)...)
	file := slices.Concat([]byte("PAR1"), footer, binary.LittleEndian.AppendUint32(nil, uint32(len(footer))), []byte("PAR1"))
	if _, err := LoadUnlabelled(tempFile(t, "set.parquet", file), oneFeature); !errors.Is(err, errTooLarge) {
		t.Errorf("got an error of %d bytes: %.200v", len(fmt.Sprint(err)), err)
	}
}

// In this file's schema for Arrow, every field is the same one, and so is each of that field's notes. It is sound otherwise,
// and a reader that follows them all takes seconds. With 4 MiB of them it would take most of an hour.
func TestAReaderOfASampleEndsWhenItsTimeIsSpent(t *testing.T) {
	const entries = 20_000
	var schema []byte
	put := func(n int) { schema = binary.LittleEndian.AppendUint32(schema, uint32(n)) }
	put(24)
	schema = append(append(schema, 20, 0, 8, 0), bytes.Repeat([]byte{4, 0}, 8)...) // every member of every table is what follows that table
	for _, listed := range []int{0, entries, entries} {
		put(len(schema) - 4)
		put(4)
		if listed > 0 {
			put(listed)
		}
		for i := range listed {
			put(4 * (listed - i))
		}
	}
	put(len(schema) - 4)
	put(4)
	put(0)
	type row struct {
		X float32 `parquet:"x"`
	}
	var file bytes.Buffer
	note := parquet.KeyValueMetadata("ARROW:schema", base64.StdEncoding.EncodeToString(append(make([]byte, 4), schema...)))
	if err := parquet.Write(&file, []row{{1}}, note); err != nil {
		t.Fatal(err)
	}
	b := newBuilder(oneFeature, false, 4<<20)
	if b.mostTime < time.Minute || b.mostTime > 70*time.Second {
		t.Errorf("the largest sample has %v", b.mostTime)
	}
	b.mostTime = 50 * time.Millisecond
	b.path = tempFile(t, "set.parquet", file.Bytes())
	err := readInChild(io.NewSectionReader(bytes.NewReader(file.Bytes()), 0, int64(file.Len())), b)
	if !errors.Is(err, ErrTooSlow) {
		t.Errorf("got %v", err)
	}
}

// raceDetector multiplies the memory of whatever it watches.
var raceDetector = func() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}()
