package challenge

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
)

// The sample's longest time is 9802. To refuse the file or the record would do, and so would censoring.
func TestAMaxThatOnlyAHospitalsTimesPassIsNotIgnored(t *testing.T) {
	if bugtest.StillOpen(t, "F536") {
		return
	}
	spec, err := specEndingIn(t, "sample = 'sample.csv'\ntargets = [{ label = 'days', event = 'died', max = 9802 }]")
	if err != nil {
		return
	}
	path := filepath.Join(t.TempDir(), "hospital.csv")
	if err := os.WriteFile(path, []byte("x,days,died\n1,20000,1\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if set, err := records.Load(path, Schema(spec)); err == nil && set.TruthsOf(0)[0] > 9802 {
		t.Errorf("with max = 9802, a hospital takes an event at %v", set.TruthsOf(0)[0])
	}
}
