package hospital

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binningtest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func tableOf(t *testing.T, records int) string {
	file := new(strings.Builder)
	for i := range records {
		fmt.Fprintf(file, "%f,%s\n", float64(i*i%1009)/1009, []string{"well", "ill"}[i%7%2])
	}
	return writeFile(t, "records.csv", "x,y\n"+file.String())
}

// A table can be in memory at one start and on disk at the next.
func TestATableOnDiskEnrolsAndCountsAsOneInMemoryDoes(t *testing.T) {
	pool := must(sandbox.NewPool(sandbox.Options{}))
	defer pool.Close()
	proved := must((&challenge.File{
		Name: "sepsis", OrganiserKey: strings.Repeat("00", 32), Features: []string{"x"}, Label: "y", Classes: []string{"well", "ill"},
		Noise: challenge.NoNoise(), DefaultScale: &challenge.Scale{Max: 1},
	}).Spec())
	b := onnx.NewBuilder()
	b.Output(b.Op("Sigmoid", []string{b.Input("x", onnx.DataType_FLOAT, 1)}), onnx.DataType_FLOAT, 1)
	path, panel, file := tableOf(t, 2*model.MaxBatch+9), ledger.TestPanel("sepsis"), b.Model().Bytes()
	for _, spec := range []*wire.ChallengeSpec{testSpec("sepsis"), proved} {
		loader := loaderOf(testKey)
		loader.scratch = filepath.Join(t.TempDir(), "data")
		inMemory := must(loader.load(t.Context(), path, panel, spec))
		loader.inMemory.Add(mostTableBytes - 4*model.MaxBatch*3) // which leaves room for one such table, but not for two
		onDisk := must(loader.load(t.Context(), path, panel, spec))
		if inMemory.tables != nil || onDisk.tables == nil || len(must(os.ReadDir(loader.scratch))) > 0 {
			t.Fatalf("they have %d and %d files, or one has a name", len(inMemory.tables), len(onDisk.tables))
		}
		if !bytes.Equal(onDisk.commitment, inMemory.commitment) || !bytes.Equal(onDisk.featureCommitments, inMemory.featureCommitments) || !onDisk.hasPatientsOf(inMemory) {
			t.Error("they are not the same records")
		}
		bins := binningtest.Fixed(spec.Targets)
		models := []subject{{sandboxed: must(model.Admit(file, model.TaskOf(spec))), layout: must(ledger.LayoutWith(spec, bins))}}
		if spec == proved {
			models = append(models, subject{proved: must(proving.Admit(spec, file, bins)).Proved})
			if !slices.Equal(must(onDisk.tables[2].Values()), inMemory.features.Values()) {
				t.Error("a model that is not proved sees other values")
			}
		}
		for _, m := range models {
			if got, want := must(onDisk.count(t.Context(), pool, m, 2)), must(inMemory.count(t.Context(), pool, m, 2)); !slices.Equal(got, want) {
				t.Errorf("it counts %v, and not %v", got, want)
			}
		}
	}
}

func TestATableThatCannotBeWrittenIsRefused(t *testing.T) {
	loader := loaderOf(testKey)
	loader.scratch = filepath.Join(writeFile(t, "file", ""), "data")
	loader.inMemory.Add(mostTableBytes)
	_, err := loader.load(t.Context(), tableOf(t, 10), ledger.TestPanel("sepsis"), testSpec("sepsis"))
	wantError(t, err, "make room on that disk")
}

func TestATableThatCannotFitIsNotWrittenAtAll(t *testing.T) {
	table := &tableFile{folder: t.TempDir(), valueBytes: 12}
	table.Takes(1 << 56)
	table.Add([]float32{1})
	if table.bytes > 0 || table.file != nil {
		t.Errorf("it has written %d bytes, or keeps its file", table.bytes)
	}
	_, err := table.Values()
	wantError(t, err, "make room on that disk")
}
