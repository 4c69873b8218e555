package enrolment

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/hospital/site"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
)

// awaitFile has a running node's registrar wait for a file that is so old, and that grows after a pause unless that is 0.
func awaitFile(t *testing.T, age, pause time.Duration) (waited time.Duration, err error) {
	synctest.Test(t, func(t *testing.T) {
		st := &standing{Listing: settings.Listing{Panel: "sepsis/test", Path: ht.WriteFile(t, "records.csv", "x,y\n1,well\n")}}
		began := time.Now()
		ht.WantError(t, os.Chtimes(st.Path, time.Time{}, began.Add(-age)), "")
		r := watcherOf(t, new(settings.Config)).registrar
		r.files[st.Panel] = recordsFile{stamp: stampOf(st.Path)}
		if pause > 0 {
			defer time.AfterFunc(pause, func() { ht.WantError(t, os.WriteFile(st.Path, []byte("x,y\n1,well\n2,ill\n"), 0o600), "") }).Stop()
		}
		err = r.awaitStill(t.Context(), st, r.stillFor)
		waited = time.Since(began)
	})
	return waited, err
}

func TestOnlyAFileThatWasLatelyChangedIsWaitedFor(t *testing.T) {
	for age, want := range map[time.Duration]time.Duration{time.Hour: 0, time.Second: stillFor - time.Second, 0: stillFor, -time.Hour: stillFor} {
		if waited, err := awaitFile(t, age, 0); err != nil || waited != want {
			t.Errorf("a file that is %v old was waited for for %v: %v", age, waited, err)
		}
	}
}

// These registrars have no client, so they could not go on to enrol.
func TestAFileThatGrowsIsNotEnrolled(t *testing.T) {
	for pause, r := range map[time.Duration]*registrar{
		2 * time.Second: watcherOf(t, new(settings.Config)).registrar,
		0:               newRegistrar(new(site.Site), nil, new(settings.Config), nil), // a command does not wait, and looks again all the same
	} {
		synctest.Test(t, func(t *testing.T) {
			st := &standing{Listing: settings.Listing{Challenge: "sepsis", Panel: "sepsis/training", Path: ht.WriteFile(t, "records.csv", "x,y\n1,well\n")}}
			r.files[st.Panel] = recordsFile{stamp: stampOf(st.Path)}
			time.AfterFunc(pause, func() { ht.WantError(t, os.WriteFile(st.Path, []byte("x,y\n1,well\n2,ill\n"), 0o600), "") })
			time.Sleep(time.Millisecond)
			ht.WantError(t, r.enrol(t.Context(), st, nil), "may still be being written")
		})
	}
}

func TestAFileWhoseWriterPausesIsNotEnrolled(t *testing.T) {
	if bugtest.StillOpen(t, "S198") {
		return
	}
	_, err := awaitFile(t, 0, time.Minute)
	ht.WantError(t, err, "may still be being written")
}
