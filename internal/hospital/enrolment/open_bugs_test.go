package enrolment

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
)

// leastNoise returns the standard deviation with which a part of the default budget can measure a count that one record moves by 1.
func leastNoise(part float64) float64 {
	rho := float64(lt.Must(privacy.Budget(settings.DefaultMaxEpsilon, settings.DefaultMaxDelta))) / 1e9
	return 1 / math.Sqrt(2*rho*part)
}

func TestAWithdrawalOutlastsAMachineThatIsLostAtOnce(t *testing.T) {
	if bugtest.StillOpen(t, "F140") {
		return
	}
	cfg := offline(t, "")
	backup := lt.Must(os.ReadFile(cfg.Path))
	lt.Must(Withdraw(t.Context(), cfg, []string{"a"}))
	lt.Must(0, errors.Join(os.RemoveAll(cfg.Data), os.Remove(filepath.Join(filepath.Dir(cfg.Path), "north.withdrawn.txt")), os.WriteFile(cfg.Path, backup, 0o600)))
	if ids, err := lt.Must(settings.ReadConfig(cfg.Path)).ReadWithdrawn(); len(ids) == 0 && err == nil {
		t.Error("no memo was posted, and nothing here shows that a patient had withdrawn")
	}
}

// The set is read as a node reads it under the default settings.
