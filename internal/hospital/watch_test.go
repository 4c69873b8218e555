package hospital

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
)

func TestACorrectionToAnyFileIsNoticed(t *testing.T) {
	c := Challenge{Name: "sepsis", Records: writeFile(t, "test.csv", "1"), FinalRecords: writeFile(t, "final.csv", "1")}
	c.Training.Records = writeFile(t, "training.csv", "1")
	w := &watcher{listed: []Challenge{c}}
	for _, path := range []string{c.Records, c.FinalRecords, c.Training.Records} {
		before, modified := w.look(), must(os.Stat(path)).ModTime()
		// The file keeps its size and its time of modification. Only the kernel's coarse clock has to move on.
		for tries := 0; w.look() == before; tries++ {
			if tries == 200 {
				t.Fatalf("a change to %s was not noticed", path)
			}
			wantError(t, os.WriteFile(path, []byte("2"), 0o600), "")
			wantError(t, os.Chtimes(path, time.Time{}, modified), "")
			time.Sleep(time.Millisecond)
		}
	}
}

func TestOnePatientCannotBeEnrolledTwice(t *testing.T) {
	path := writeFile(t, "records.csv", "id,x,y\nJane,1,well\nJohn,2,ill\nJane,3,ill\n")
	for _, panel := range []string{ledger.TestPanel("sepsis"), ledger.FinalPanel("sepsis"), ledger.TrainingPanel("sepsis")} {
		_, err := loaderOf(testKey).load(t.Context(), path, panel, testSpec("sepsis"))
		wantError(t, err, `row 3, column "id": it repeats the id of row 1`)
		if err != nil && strings.Contains(err.Error(), "Jane") {
			t.Errorf("the error quotes an id: %v", err)
		}
	}
}
