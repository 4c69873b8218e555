package recordset

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binningtest"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func tableOf(t *testing.T, records int) string {
	file := new(strings.Builder)
	for i := range records {
		fmt.Fprintf(file, "%f,%s\n", float64(i*i%1009)/1009, []string{"well", "ill"}[i%7%2])
	}
	return ht.WriteFile(t, "records.csv", "x,y\n"+file.String())
}

// A table can be in memory at one start and on disk at the next.
func TestATableOnDiskEnrolsAndCountsAsOneInMemoryDoes(t *testing.T) {
	pool := lt.Must(sandbox.NewPool(sandbox.Options{}))
	defer pool.Close()
	proved := lt.Must((&challenge.File{
		Name: "sepsis", OrganiserKey: strings.Repeat("00", 32), Features: []string{"x"}, Label: "y", Classes: []string{"well", "ill"},
		Noise: challenge.NoNoise(), DefaultScale: &challenge.Scale{Max: 1},
	}).Spec())
	b := onnx.NewBuilder()
	b.Output(b.Op("Sigmoid", []string{b.Input("x", onnx.DataType_FLOAT, 1)}), onnx.DataType_FLOAT, 1)
	path, panel, file := tableOf(t, 2*model.MaxBatch+9), form.TestPanel("sepsis"), b.Model().Bytes()
	for _, spec := range []*wire.ChallengeSpec{ht.Spec("sepsis"), proved} {
		loader := testLoader(ht.Key)
		loader.scratch = filepath.Join(t.TempDir(), "data")
		inMemory := lt.Must(loader.Load(t.Context(), path, panel, spec))
		loader.inMemory.Add(mostTableBytes - 4*model.MaxBatch*3) // which leaves room for one such table, but not for two
		onDisk := lt.Must(loader.Load(t.Context(), path, panel, spec))
		if inMemory.tables != nil || onDisk.tables == nil || len(lt.Must(os.ReadDir(loader.scratch))) > 0 {
			t.Fatalf("they have %d and %d files, or one has a name", len(inMemory.tables), len(onDisk.tables))
		}
		if !bytes.Equal(onDisk.Commitment, inMemory.Commitment) || !bytes.Equal(onDisk.featureCommitments, inMemory.featureCommitments) || !onDisk.HasPatientsOf(inMemory) {
			t.Error("they are not the same records")
		}
		bins := binningtest.Fixed(spec.Targets)
		m := Subject{Sandboxed: lt.Must(model.Admit(file, model.TaskOf(spec))), Layout: lt.Must(form.LayoutWith(spec, bins))}
		counters := []func(*Set) ([]uint64, error){func(s *Set) ([]uint64, error) { return lt.Must(s.Count(t.Context(), pool, m, 2)).Counts, nil }}
		if spec == proved {
			counters = append(counters, func(s *Set) ([]uint64, error) {
				defer s.Read()()
				return s.Integers.Count(lt.Must(prepare.InBins(spec, file, bins)).Proved)
			})
			if len(onDisk.tables) != 2 {
				t.Errorf("it keeps its features in %d files", len(onDisk.tables))
			}
		}
		for _, count := range counters {
			want := lt.Must(count(inMemory))
			for _, other := range []*Set{onDisk, lt.Must(lt.Must(onDisk.Copy()).Open()), lt.Must(lt.Must(inMemory.Copy()).Open())} {
				if got := lt.Must(count(other)); !slices.Equal(got, want) {
					t.Errorf("it counts %v, and not %v", got, want)
				}
			}
		}
	}
}

// A proof of a number's errors has the truths among its integers.
func TestTheFileThatASandboxGetsHasNoTruths(t *testing.T) {
	spec := lt.Must((&challenge.File{
		Name: "stay", OrganiserKey: strings.Repeat("00", 32), Features: []string{"x"}, Targets: []challenge.Target{{Label: "y", Min: new(0.0), Max: new(90.0)}},
		Noise: challenge.NoNoise(), DefaultScale: &challenge.Scale{Max: 1},
	}).Spec())
	loader := testLoader(ht.Key)
	loader.scratch = t.TempDir()
	loader.inMemory.Add(mostTableBytes)
	set := lt.Must(loader.Load(t.Context(), ht.WriteFile(t, "records.csv", "x,y\n0.25,17\n0.5,80\n"), form.TestPanel("stay"), spec))
	want := lt.Must(binary.Append(nil, binary.NativeEndian, []float32{0.25, 0.5}))
	for _, s := range []*Set{set, lt.Must(lt.Must(set.Copy()).Open())} {
		if got := lt.Must(os.ReadFile(fmt.Sprint("/proc/self/fd/", s.Features.File().Fd()))); !bytes.Equal(got, want) || s.Integers == nil {
			t.Errorf("it has %x, and not %x", got, want)
		}
	}
}

func TestATableThatCannotBeWrittenIsRefused(t *testing.T) {
	loader := testLoader(ht.Key)
	loader.scratch = filepath.Join(ht.WriteFile(t, "file", ""), "data")
	loader.inMemory.Add(mostTableBytes)
	_, err := loader.Load(t.Context(), tableOf(t, 10), form.TestPanel("sepsis"), ht.Spec("sepsis"))
	ht.WantError(t, err, "make room on that disk")
}

func TestATableThatCannotFitIsNotWrittenAtAll(t *testing.T) {
	table := &tableFile{folder: t.TempDir(), valueBytes: 12}
	table.Takes(1 << 56)
	table.Add([]float32{1})
	if table.bytes > 0 || table.file != nil {
		t.Errorf("it has written %d bytes, or keeps its file", table.bytes)
	}
	_, err := table.Values()
	ht.WantError(t, err, "make room on that disk")
}
