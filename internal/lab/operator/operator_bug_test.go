//go:build linux

// Package operator_test follows the guides on real processes. Run "make build" first.
// Each test runs a script in testdata, which can also be run by itself from the repository's root.
package operator_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
)

// follow runs a script. They share their ports, so none of these tests is parallel.
func follow(t *testing.T, script string, env ...string) {
	t.Helper()
	path, err := filepath.Abs(filepath.Join("testdata", script))
	if err != nil {
		t.Fatal(err)
	}
	cmd := exec.Command("bash", path)
	cmd.Dir, cmd.Env = "../../..", append(os.Environ(), env...)
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("%s: %v\n%s", script, err, out)
	}
}

func TestNothingIsLostIfTheSurvivorStartsFirst(t *testing.T) {
	if bugtest.StillOpen(t, "L5") {
		return
	}
	follow(t, "survivors-first.sh")
}

// It is a race: at ba3a578 lies went on record in four runs of seven.
func TestMembersThatAreRestoredByTheGuideAreNotRecordedAsLiars(t *testing.T) {
	if bugtest.StillOpen(t, "L5") {
		return
	}
	follow(t, "survivors-first.sh", "INVITES=0")
}

func TestALedgerStartsFromBackupsOfDifferentAges(t *testing.T) {
	if bugtest.StillOpen(t, "L5") {
		return
	}
	follow(t, "backups-of-different-ages.sh")
}

func TestAHospitalThatIsRestoredStillRequiresItsApproval(t *testing.T) {
	if bugtest.StillOpen(t, "P6") {
		return
	}
	follow(t, "restore-keeps-approval.sh")
}

func TestAHospitalThatPausesAChallengeStillRequiresItsApproval(t *testing.T) {
	if bugtest.StillOpen(t, "P6") {
		return
	}
	follow(t, "restore-keeps-approval.sh", "PAUSE=1")
}

func TestAHospitalCanCorrectBothItsFilesBeforeTheOpening(t *testing.T) {
	if bugtest.StillOpen(t, "S15") {
		return
	}
	follow(t, "correct-two-files.sh")
}

func TestAHospitalCanJoinANewChallengeAfterADisaster(t *testing.T) {
	if bugtest.StillOpen(t, "P7") {
		return
	}
	follow(t, "after-a-disaster.sh")
}

func TestASwitchOfRulesCanBeCalledOffASecondTime(t *testing.T) {
	if bugtest.StillOpen(t, "L21") {
		return
	}
	follow(t, "call-off-twice.sh")
}

func TestEvidenceStaysIfTheArchiveIsNotMounted(t *testing.T) {
	if bugtest.StillOpen(t, "L9") {
		return
	}
	follow(t, "archive-not-mounted.sh")
}

func TestTheLastFounderComesBackFromALostDisk(t *testing.T) {
	if bugtest.StillOpen(t, "L16") {
		return
	}
	follow(t, "restore-after-the-founders.sh")
}

func TestUpLeavesARealTrustFileAlone(t *testing.T) {
	if bugtest.StillOpen(t, "L22") {
		return
	}
	follow(t, "up-in-a-real-folder.sh")
}

func TestUpStartsAgainAfterARevocation(t *testing.T) {
	if bugtest.StillOpen(t, "L22") {
		return
	}
	for _, who := range []string{"team", "hospital"} {
		follow(t, "up-after-a-revocation.sh", "WHO="+who)
	}
}

func TestOutReplacesNeitherTheTrustFileNorADevice(t *testing.T) {
	if bugtest.StillOpen(t, "L22") {
		return
	}
	follow(t, "output-replaces-a-file.sh")
}
