//go:build linux

// Package operator_test follows the guides on real processes. Run "make build" first.
// Each test runs a script in testdata, which can also be run by itself from the repository's root.
package operator_test

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/lab/local"
)

// These are as in testdata/lib.sh.
const (
	portsNeeded = 48
	exitBug     = 1
	exitSkip    = 77
)

// follow runs a script beside the others, on ports that nothing else takes meanwhile.
func follow(t *testing.T, script string, env ...string) {
	t.Helper()
	t.Parallel()
	var (
		claims local.Consortium
		ports  []string
	)
	defer claims.Close()
	for range portsNeeded {
		address, err := claims.ClaimAddress()
		if err != nil {
			bugtest.SetUpFailed(t, err)
		}
		_, port, _ := net.SplitHostPort(address)
		ports = append(ports, port)
	}
	path, err := filepath.Abs(filepath.Join("testdata", script))
	if err != nil {
		bugtest.SetUpFailed(t, err)
	}
	cmd := exec.Command("bash", path)
	cmd.Dir, cmd.Env = "../../..", append(append(os.Environ(), env...), "PORTS="+strings.Join(ports, " "))
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM} // the script then ends its nodes
	out, err := cmd.CombinedOutput()
	switch code := cmd.ProcessState.ExitCode(); {
	case err == nil:
	case code == exitSkip:
		t.Skipf("%s: %s", script, out)
	case code == exitBug && strings.Contains(string(out), "FAIL: "):
		t.Errorf("%s:\n%s", script, out)
	default:
		bugtest.SetUpFailed(t, script+": "+err.Error()+"\n"+string(out))
	}
}

func TestNothingIsLostIfTheSurvivorStartsFirst(t *testing.T) {
	follow(t, "survivors-first.sh")
}

// It is a race: at ba3a578 lies went on record in four runs of seven.
func TestMembersThatAreRestoredByTheGuideAreNotRecordedAsLiars(t *testing.T) {
	follow(t, "survivors-first.sh", "INVITES=0")
}

func TestALedgerStartsFromBackupsOfDifferentAges(t *testing.T) {
	follow(t, "backups-of-different-ages.sh")
}

func TestAHospitalThatIsRestoredStillRequiresItsApproval(t *testing.T) {
	follow(t, "restore-keeps-approval.sh")
}

func TestAHospitalThatPausesAChallengeStillRequiresItsApproval(t *testing.T) {
	follow(t, "restore-keeps-approval.sh", "PAUSE=1")
}

func TestAHospitalCanCorrectBothItsFilesBeforeTheOpening(t *testing.T) {
	follow(t, "correct-two-files.sh")
}

func TestAHospitalCanJoinANewChallengeAfterADisaster(t *testing.T) {
	follow(t, "after-a-disaster.sh")
}

func TestNoHospitalReportsOnItsOldRecordsAfterADisasterWhateverItsSettingsLeaveOut(t *testing.T) {
	follow(t, "after-a-disaster.sh", "FORGET=1")
}

func TestEveryPartyCanFollowARestoreThatLostAHandover(t *testing.T) {
	follow(t, "after-a-disaster.sh", "HANDOVER=1")
}

func TestEvidenceStaysIfTheArchiveIsNotMounted(t *testing.T) {
	follow(t, "archive-not-mounted.sh")
}

func TestTheLastFounderComesBackFromALostDisk(t *testing.T) {
	follow(t, "restore-after-the-founders.sh")
}

func TestUpLeavesARealTrustFileAlone(t *testing.T) {
	follow(t, "up-in-a-real-folder.sh")
}

func TestUpStartsAgainAfterARevocation(t *testing.T) {
	for _, who := range []string{"team", "hospital"} {
		t.Run(who, func(t *testing.T) { follow(t, "up-after-a-revocation.sh", "WHO="+who) })
	}
}

func TestOutReplacesNeitherTheTrustFileNorADevice(t *testing.T) {
	follow(t, "output-replaces-a-file.sh")
}
