package enrolment

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset/recordsettest"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// leastNoise returns the standard deviation with which a part of the default budget can measure a count that one record moves by 1.
func leastNoise(part float64) float64 {
	rho := float64(lt.Must(privacy.Budget(settings.DefaultMaxEpsilon, settings.DefaultMaxDelta))) / 1e9
	return 1 / math.Sqrt(2*rho*part)
}

func TestOneTeamInTwentyCannotMeasureAModelOnThePatientsWhoWithdrew(t *testing.T) {
	if bugtest.StillOpen(t, "K10") {
		return
	}
	if within := math.Sqrt2 * leastNoise(1.0/20/2) / form.MaxWithdrawals; within < 0.25 {
		t.Errorf("scores from before and after give their accuracy within %.2f", within)
	}
}

func TestAStolenBackupDoesNotGiveAHospitalsPastNoise(t *testing.T) {
	if bugtest.StillOpen(t, "K13") {
		return
	}
	f := &form.Form{Consortium: ht.Consortium, Spec: ht.Spec("sepsis"), Tally: &wire.Tally{Id: wire.Hash(nil), NoiseWidth: 63, ReportFormat: 3}}
	f.Spec.Noise = new(wire.Noise)
	counts := make([]uint64, form.ShapeOf(f.Spec, f.Tally).BeforeLanes())
	stolen := lt.Must(identity.ReadKey(offline(t, "").Key))
	noiseOf := func(key *identity.Key) []uint64 {
		set := lt.Must(recordsettest.Loader(key).Load(t.Context(), ht.WriteFile(t, "records.csv", patients("", 0)), form.TestPanel("sepsis"), ht.Spec("sepsis")))
		return f.Noise(set.NoiseKey(f.Tally), counts)
	}
	if guessed := noiseOf(stolen); len(guessed) > 0 && slices.Equal(guessed, noiseOf(ht.Key)) {
		t.Error("the key and the records give the noise")
	}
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
