package e2e

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
)

// While a team's forest runs, the operator saves another challenge's Parquet file again and again, with a row group of 32 million cells.
func TestAWideParquetFileBesideAHeavyModelLeavesAHospitalWithinItsMemory(t *testing.T) {
	const many, width = 16_000, 2000
	forests, sets, random := wideTask(), newTask("genes", 5).sets, rand.New(rand.NewPCG(1, 2))
	for _, set := range sets {
		set.Schema.Features, set.Features = local.Names("gene", width), make([]float32, len(set.IDs)*width)
	}
	forests.file.Inference = challenge.InferenceOff
	c := start(t, setup{tasks: []*task{forests, taskOf("genes", sets)}})
	each(append(c.Hospitals[2:5:5], c.Hospitals[0]), (*local.Node).Kill)
	hospital, set := c.Hospitals[1], sets[1]
	for i := set.Len(); i < many; i++ {
		set.Labels, set.IDs = append(set.Labels, i%2), append(set.IDs, fmt.Sprint("more-", i))
		for range width {
			set.Features = append(set.Features, random.Float32())
		}
	}
	larger, listed := filepath.Join(t.TempDir(), "genes.parquet"), filepath.Join(hospital.Folder, "genes.parquet")
	ok(t, set.Save(larger))
	ok(t, os.Rename(larger, listed))

	peak := c.watchMemory(hospital)
	_, err := c.Client.Submit(c.ctx, c.Teams[0].Key, forests.file.Name, denseForest(212), "")
	ok(t, err)
	c.await(func() error {
		ok(t, os.Chtimes(listed, time.Now(), time.Now()))
		if peak() >= 1<<10 {
			t.Fatalf("the hospital reached %d MiB", peak())
		}
		record, _ := c.presence(forests, 1)
		return atLeast(1, int(ledger.DutyOn(record, form.TestPanel(forests.file.Name)).Delivered), "reports are delivered")
	})
	t.Logf("the hospital reached %d MiB", peak())
}
