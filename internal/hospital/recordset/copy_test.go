package recordset

import (
	"bytes"
	"fmt"
	"image"
	"image/png"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/workerwire"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Each patient's lesion is the first few pixels of a scan, and the model finds one more.
func TestACopyOfBundlesCountsMasksAlikeAndHasNoID(t *testing.T) {
	spec := lt.Must(challenge.Read(ht.WriteFile(t, "challenge.toml", "name = 'scans'\norganiser_key = '"+strings.Repeat("00", 32)+`'
noise = 'off'
inputs = [{ name = 'scan', shape = [1, 4, 4] }]
targets = [{ label = 'lesion', mask = { input = 'scan', axes = 2 } }]`)))
	folder, table := t.TempDir(), "id,scan,lesion\n"
	for i := 1; i <= 6; i++ {
		picture, file := image.NewGray(image.Rect(0, 0, 4, 4)), new(bytes.Buffer)
		copy(picture.Pix, slices.Repeat([]byte{1}, i))
		lt.Must(0, png.Encode(file, picture))
		lt.Must(0, os.WriteFile(filepath.Join(folder, fmt.Sprint(i, ".png")), file.Bytes(), 0o600))
		if i > 1 {
			table += fmt.Sprintf("patient-%d,%d.png,%d.png\n", i, i, i-1)
		}
	}
	lt.Must(0, os.WriteFile(filepath.Join(folder, "labels.csv"), []byte(table), 0o600))
	set := lt.Must(testLoader(ht.Key).Load(t.Context(), folder, form.TestPanel(spec.Name), spec))
	pool := lt.Must(sandbox.NewPool(sandbox.Options{}))
	defer pool.Close()
	count := func(s *Set, above float32) []uint64 {
		b := onnx.NewBuilder()
		b.Output(b.Op("Greater", []string{b.Input("scan", onnx.DataType_FLOAT, 1, 4, 4), b.Constant(onnx.NewTensor([]float32{above}))}), onnx.DataType_BOOL)
		m := Subject{Sandboxed: lt.Must(model.Admit(b.Model().Bytes(), model.TaskOf(spec))), Layout: lt.Must(form.LayoutWith(spec, new(wire.Bins)))}
		return lt.Must(s.Count(t.Context(), pool, m, 2)).Counts
	}
	copied := lt.Must(set.Copy())
	if got, want := count(lt.Must(copied.Open()), 0.5), count(set, 0.5); !slices.Equal(got, want) || slices.Equal(want, count(set, 9)) {
		t.Errorf("it counts %v, and the set %v", got, want)
	}
	if !copied.Files[0].IsOnDisk {
		t.Error("a worker would keep the scans in memory")
	}
	for i, file := range copied.Data {
		content := lt.Must(os.ReadFile(fmt.Sprint("/proc/self/fd/", file.Fd())))
		if bytes.Contains(content, []byte("patient-")) || bytes.Contains(content, set.Records.IDHashes[0][:]) || bytes.Contains(content, new(set.anchorSeed(set.secrets.keyAlone))[:]) || bytes.Contains(content, new(set.anchorSeed(set.secrets.withRecords))[:]) {
			t.Errorf("file %d has an id, or the seed of the anchors", i)
		}
	}

	copied.Arrays[0] = &workerwire.Array{File: 1, Bytes: copied.Files[1].Bytes + 1}
	if _, err := copied.Open(); err != errBadCopy {
		t.Errorf("an array beyond its file gave %v", err)
	}
}
