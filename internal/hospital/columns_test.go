package hospital

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestManyRecordsIDsAndLabelsAreKeptOnDiskAndStayTheSame(t *testing.T) {
	const many = 140_000
	var file strings.Builder
	for i := range many {
		fmt.Fprintf(&file, "patient-%d,%f,%s\n", i, float64(i%1009)/1009, []string{"well", "ill"}[i%7%2])
	}
	path, panel := writeFile(t, "many.csv", "id,x,y\n"+file.String()), ledger.TestPanel("sepsis")
	few := writeFile(t, "few.csv", "id,x,y\npatient-139999,0.5,ill\npatient-140000,0.5,well\n")
	proved := must((&challenge.File{
		Name: "sepsis", OrganiserKey: strings.Repeat("00", 32), Features: []string{"x"}, Label: "y", Classes: []string{"well", "ill"},
		Noise: challenge.NoNoise(), DefaultScale: &challenge.Scale{Max: 1},
	}).Spec())
	for files, spec := range map[int]*wire.ChallengeSpec{2: testSpec("sepsis"), 3: proved} {
		loader := loaderOf(testKey)
		loader.scratch = t.TempDir()
		set, schema := must(loader.load(t.Context(), path, panel, spec)), challenge.SchemaOn(panel, spec)
		if len(set.columns) != files || set.records.IDs != nil || len(must(os.ReadDir(loader.scratch))) > 0 {
			t.Fatalf("it has %d files, or its ids in memory, or a file has a name", len(set.columns))
		}
		runtime.GC()
		read := must(records.Load(path, schema))
		if !slices.Equal(set.kinds, read.Kinds()) || !slices.Equal(set.records.Labels, read.Labels) || !set.hasPatientsOf(&recordSet{records: read}) {
			t.Error("they are not the same records")
		}
		if n := set.overlap(&recordSet{records: must(records.Load(few, schema))}); n != 1 {
			t.Errorf("it shares %d records with another set", n)
		}
	}
}

func TestASetWhosePredictionsAloneAreTooLargeIsRefusedUntilMemoryIsGranted(t *testing.T) {
	setOf := func(n int) *recordSet {
		return &recordSet{records: &records.Set{Schema: records.Schema{Features: []string{"x"}}}, kinds: make([]int, n)} // whose pages are never touched
	}
	for _, granted := range []int{100, defaultHeavyMiB} {
		if err := setOf(14_000_000).checkSize(granted << 20); err != nil {
			t.Error(err)
		}
	}
	wantError(t, setOf(20_000_000).checkSize(defaultHeavyMiB<<20), "set heavy_models_mib to 859")
	if err := setOf(20_000_000).checkSize(859 << 20); err != nil {
		t.Error(err)
	}
}
