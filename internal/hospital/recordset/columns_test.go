package recordset

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/schedule"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestManyRecordsIDsAndLabelsAreKeptOnDiskAndStayTheSame(t *testing.T) {
	const many = 140_000
	var file strings.Builder
	for i := range many {
		fmt.Fprintf(&file, "patient-%d,%f,%s\n", i, float64(i%1009)/1009, []string{"well", "ill"}[i%7%2])
	}
	path, panel := ht.WriteFile(t, "many.csv", "id,x,y\n"+file.String()), form.TestPanel("sepsis")
	few := ht.WriteFile(t, "few.csv", "id,x,y\npatient-139999,0.5,ill\npatient-140000,0.5,well\n")
	proved := lt.Must((&challenge.File{
		Name: "sepsis", OrganiserKey: strings.Repeat("00", 32), Features: []string{"x"}, Label: "y", Classes: []string{"well", "ill"},
		Noise: challenge.NoNoise(), DefaultScale: &challenge.Scale{Max: 1},
	}).Spec())
	for files, spec := range map[int]*wire.ChallengeSpec{3: ht.Spec("sepsis"), 4: proved} {
		loader := testLoader(ht.Key)
		loader.scratch = t.TempDir()
		set, schema := lt.Must(loader.Load(t.Context(), path, panel, spec)), challenge.SchemaOn(panel, spec)
		if len(set.columns) != files || set.Records.IDs != nil || len(lt.Must(os.ReadDir(loader.scratch))) > 0 {
			t.Fatalf("it has %d files, or its ids in memory, or a file has a name", len(set.columns))
		}
		runtime.GC()
		read := lt.Must(records.Load(path, schema))
		if !slices.Equal(set.kinds, read.Kinds()) || !slices.Equal(set.Records.Labels, read.Labels) || !set.HasPatientsOf(&Set{Records: read}) {
			t.Error("they are not the same records")
		}
		if n := set.Overlap(&Set{Records: lt.Must(records.Load(few, schema))}); n != 1 {
			t.Errorf("it shares %d records with another set", n)
		}
		if _, err := set.Locate([]string{"PATIENT-139999"}, settings.Limits{}); err == nil {
			t.Error("it passes over another spelling of an id")
		}
	}
}

func TestASetWhosePredictionsAloneAreTooLargeIsRefusedUntilMemoryIsGranted(t *testing.T) {
	setOf := func(n int) *Set {
		return &Set{Records: &records.Set{Schema: records.Schema{Features: []string{"x"}}}, kinds: make([]int, n)} // whose pages are never touched
	}
	for _, granted := range []int{100, schedule.DefaultHeavyMiB} {
		if err := setOf(14_000_000).CheckSize(granted << 20); err != nil {
			t.Error(err)
		}
	}
	ht.WantError(t, setOf(20_000_000).CheckSize(schedule.DefaultHeavyMiB<<20), "set heavy_models_mib to 859")
	if err := setOf(20_000_000).CheckSize(859 << 20); err != nil {
		t.Error(err)
	}
}
