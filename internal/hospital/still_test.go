package hospital

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
)

// awaitFile has a running node's registrar wait for a file that is so old, and that grows after a pause unless that is 0.
func awaitFile(t *testing.T, age, pause time.Duration) (waited time.Duration, err error) {
	synctest.Test(t, func(t *testing.T) {
		st := &standing{listing: listing{panel: "sepsis/test", path: writeFile(t, "records.csv", "x,y\n1,well\n")}}
		began := time.Now()
		wantError(t, os.Chtimes(st.path, time.Time{}, began.Add(-age)), "")
		r := newWatcher(new(hospital), new(Config)).registrar
		r.files[st.panel] = recordsFile{stamp: stampOf(st.path)}
		if pause > 0 {
			defer time.AfterFunc(pause, func() { wantError(t, os.WriteFile(st.path, []byte("x,y\n1,well\n2,ill\n"), 0o600), "") }).Stop()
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
		2 * time.Second: newWatcher(new(hospital), new(Config)).registrar,
		0:               newRegistrar(new(site), 1, nil), // a command does not wait, and looks again all the same
	} {
		synctest.Test(t, func(t *testing.T) {
			st := &standing{listing: listing{challenge: "sepsis", panel: "sepsis/training", path: writeFile(t, "records.csv", "x,y\n1,well\n")}}
			r.files[st.panel] = recordsFile{stamp: stampOf(st.path)}
			time.AfterFunc(pause, func() { wantError(t, os.WriteFile(st.path, []byte("x,y\n1,well\n2,ill\n"), 0o600), "") })
			time.Sleep(time.Millisecond)
			wantError(t, r.enrol(t.Context(), st, nil), "may still be being written")
		})
	}
}

func TestAFileWhoseWriterPausesIsNotEnrolled(t *testing.T) {
	if bugtest.StillOpen(t, "S198") {
		return
	}
	_, err := awaitFile(t, 0, time.Minute)
	wantError(t, err, "may still be being written")
}
