package recordset

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binningtest"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
)

// R91. A page beyond the end of a file gives the same signal as one that the disk cannot read.
func TestATableThatCannotBeReadStopsTheProcessInPlainWords(t *testing.T) {
	const isReader = "READS_A_FAILING_DISK"
	if os.Getenv(isReader) == "" {
		reader := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		reader.Env = append(os.Environ(), isReader+"=1", "TMPDIR="+t.TempDir())
		output, err := reader.CombinedOutput()
		if reader.ProcessState.ExitCode() != 1 || !strings.Contains(string(output), "check the data folder's disk") || strings.Contains(string(output), "goroutine") {
			t.Errorf("it gave %v:\n%.300s", err, output)
		}
		return
	}
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	terms := challenge.File{Name: "sepsis", OrganiserKey: strings.Repeat("00", 32), Noise: challenge.NoNoise(), DefaultScale: &challenge.Scale{Max: 1}}
	terms.Features, terms.Label, terms.Classes = []string{"x"}, "y", []string{"well", "ill"}
	spec, err := terms.Spec()
	check(err)
	b := onnx.NewBuilder()
	b.Output(b.Op("Sigmoid", []string{b.Input("x", onnx.DataType_FLOAT, 1)}), onnx.DataType_FLOAT, 1)
	prepared, err := prepare.InBins(spec, b.Model().Bytes(), binningtest.Fixed(spec.Targets))
	check(err)
	loader := testLoader(ht.Key)
	loader.scratch = filepath.Join(t.TempDir(), "data")
	loader.inMemory.Add(mostTableBytes)
	set, err := loader.Load(t.Context(), tableOf(t, model.MaxBatch), form.TestPanel("sepsis"), spec)
	check(err)
	if len(set.tables) == 0 {
		t.Fatal("the table is not on disk")
	}
	defer set.Read()()
	_, err = set.Integers.Count(prepared.Proved)
	check(err)

	for _, table := range set.tables {
		check(table.file.Truncate(0))
	}
	if _, err := set.Integers.Count(prepared.Proved); err == nil {
		t.Error("records that cannot be read were counted")
	}
}
