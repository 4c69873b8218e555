package records

import (
	"archive/zip"
	"bytes"
	"compress/flate"
	"errors"
	"fmt"
	"io"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func builderOfNotes(file []byte) *builder {
	spec := &wire.ChallengeSpec{Inputs: []*wire.Input{{Name: "note", Shape: []uint32{2}}}}
	return newBuilder(Schema{Inputs: bundle.InputsOf(spec)}, false, int64(len(file)))
}

func TestASmallArchiveIsRefusedBeforeItTakesMuchMemory(t *testing.T) {
	if testing.Short() {
		t.Skip("it packs tens of megabytes")
	}
	const sound = "note\nnote.npy\n"
	with := func(table string) map[string][]byte {
		return map[string][]byte{labelsFile: []byte(table), "note.npy": npyOf("<i8", "2,", []int64{1, 2})}
	}
	deep := with(sound)
	for i := range 300 {
		deep[fmt.Sprint(i, strings.Repeat("/a", 2000))] = nil
	}
	for name, files := range map[string]map[string][]byte{
		"commas":          with(sound + strings.Repeat(",", 2<<20)),
		"a wide header":   with("note" + strings.Repeat(";", 2<<20)),
		"quoted lines":    with(sound + strings.Repeat("\"\n\""+strings.Repeat(",", 1<<10), 2<<10)),
		"a long cell":     with(sound + strings.Repeat(" ", 20<<20)),
		"a cell of files": with(sound + `"` + strings.Repeat("|", 2<<20) + `"`),
		"deep folders":    deep,
	} {
		file := zipOf("", files)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := readArchive(sectionOf(file), builderOfNotes(file))
		runtime.ReadMemStats(&after)
		if taken := (after.TotalAlloc - before.TotalAlloc) >> 20; err == nil || taken > 32 {
			t.Errorf("%s took %d MiB, and gave %v", name, taken, err)
		}
	}
}

func TestRowsThatShareACostlyFileEndWhenTheTimeIsSpent(t *testing.T) {
	for emptyBlocks, want := range map[int]error{0: nil, 20_000: ErrTooSlow} {
		var file bytes.Buffer
		archive := zip.NewWriter(&file)
		archive.RegisterCompressor(zip.Deflate, func(w io.Writer) (io.WriteCloser, error) {
			packer, err := flate.NewWriter(w, flate.BestSpeed)
			return padded{packer, emptyBlocks}, err
		})
		table, _ := archive.CreateHeader(&zip.FileHeader{Name: labelsFile})
		io.WriteString(table, "note\n"+strings.Repeat("note.npy\n", 200))
		note, _ := archive.Create("note.npy")
		note.Write(npyOf("<i8", "2,", []int64{1, 2}))
		archive.Close()
		b := builderOfNotes(file.Bytes())
		b.mostTime = time.Second
		if err := readArchive(sectionOf(file.Bytes()), b); !errors.Is(err, want) {
			t.Errorf("with %d empty blocks, got %v", emptyBlocks, err)
		}
	}
}

// padded begins with some empty blocks.
type padded struct {
	*flate.Writer
	blocks int
}

func (p padded) Write(data []byte) (int, error) {
	for range p.blocks {
		p.Flush()
	}
	return p.Writer.Write(data)
}
