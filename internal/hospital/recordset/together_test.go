package recordset

import (
	"bytes"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

func TestTablesThatAreReadTogetherShareTheMemoryAndEnrolAlike(t *testing.T) {
	const records = 5000
	spec := lt.Must((&challenge.File{
		Name: "sepsis", OrganiserKey: strings.Repeat("00", 32), Features: []string{"x"}, Label: "y", Classes: []string{"well", "ill"},
		Noise: challenge.NoNoise(), DefaultScale: &challenge.Scale{Max: 1},
	}).Spec())
	path, loader := tableOf(t, records), testLoader(ht.Key)
	loader.scratch = t.TempDir()
	loader.inMemory.Add(mostTableBytes - 5*12*records/2) // which leaves room for two such tables
	sets := make([]*Set, 8)
	var reading sync.WaitGroup
	for i := range sets {
		reading.Go(func() {
			sets[i] = lt.Must([]Loader{loader, loader.ForEnrolling()}[i%2].Load(t.Context(), path, form.TestPanel("sepsis"), spec))
		})
	}
	reading.Wait()
	if held := loader.inMemory.Load(); held > mostTableBytes {
		t.Errorf("they hold %d bytes too many", held-mostTableBytes)
	}
	for i, s := range sets {
		if len(s.featureCommitments) == 0 || !bytes.Equal(s.featureCommitments, sets[0].featureCommitments) || !s.HasPatientsOf(sets[0]) {
			t.Errorf("set %d is not the first", i)
		}
	}
}

func TestPacksMayComeInAnyOrder(t *testing.T) {
	want := []scalars.Limbs{{1}, {2}, {3}, {4}, {5}}
	store := &packFile{set: new(Set), file: &tableFile{folder: t.TempDir()}}
	store.Put(3, want[3:])
	store.Put(0, want[:1])
	store.Put(1, want[1:3])
	if got := lt.Must(store.All()); !slices.Equal(got, want) {
		t.Errorf("they are %v", got)
	}
	store.set.Read()()
}
