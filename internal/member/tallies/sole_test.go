package tallies

import (
	"testing"
	"testing/synctest"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

func TestLargeModelsAreUsedOneAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sole soleModel
		cache := newModelCache()
		use := func(tally string) func() { return lt.Must(sole.use(t.Context(), []byte(tally), cache)) }
		releases, second := []func(){use("first"), use("first")}, make(chan func(), 1)
		go func() { second <- use("second") }()
		for _, release := range releases {
			synctest.Wait()
			if len(second) > 0 {
				t.Fatal("a second model came into use beside the first")
			}
			release()
		}
		(<-second)()
	})
}

// UsersOfTheLargeModel returns how many checks share one turn at the large room.
func (w *Worker) UsersOfTheLargeModel() int {
	w.inference.largeInUse.mu.Lock()
	defer w.inference.largeInUse.mu.Unlock()
	return w.inference.largeInUse.users
}
