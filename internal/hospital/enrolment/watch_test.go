package enrolment

import (
	"os"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/hospital/duties"
	"github.com/tallyboard/tallyboard/internal/hospital/history"
	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/hospital/site"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
)

func TestACorrectionToAnyFileIsNoticed(t *testing.T) {
	c := settings.Challenge{Name: "sepsis", Records: ht.WriteFile(t, "test.csv", "1"), FinalRecords: ht.WriteFile(t, "final.csv", "1")}
	c.Training.Records = ht.WriteFile(t, "training.csv", "1")
	w := &Watcher{listed: []settings.Challenge{c}}
	for _, path := range []string{c.Records, c.FinalRecords, c.Training.Records} {
		before, modified := w.look(), lt.Must(os.Stat(path)).ModTime()
		// The file keeps its size and its time of modification. Only the kernel's coarse clock has to move on.
		for tries := 0; w.look() == before; tries++ {
			if tries == 200 {
				t.Fatalf("a change to %s was not noticed", path)
			}
			ht.WantError(t, os.WriteFile(path, []byte("2"), 0o600), "")
			ht.WantError(t, os.Chtimes(path, time.Time{}, modified), "")
			time.Sleep(time.Millisecond)
		}
	}
}

// watcherOf returns a watcher on an empty data folder.
func watcherOf(t *testing.T, cfg *settings.Config) *Watcher {
	s := &site.Site{Data: t.TempDir(), Trust: lt.New(4).Trust}
	s.Client = lt.Must(client.New(s.Trust, ht.Key, link.Routes{}))
	t.Cleanup(s.Close)
	return NewWatcher(s, lt.Must(history.Open(s, true)), cfg, new(wait.Latest[*duties.State]), nil, nil)
}
