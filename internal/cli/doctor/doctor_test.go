package doctor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tallyboard/tallyboard/internal/eval/ort"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// denyVariable makes a copy of the test print its findings, in a process that may not make this system call.
const denyVariable = "DOCTOR_TEST_DENY"

func TestMain(m *testing.M) {
	call, err := strconv.Atoi(os.Getenv(denyVariable))
	if err != nil {
		m.Run()
		return
	}
	deny(uint32(call))
	for _, f := range []Finding{Runtime(), Sandbox()} {
		fmt.Println(f.Check, f.Verdict, f.Detail)
	}
}

// deny does what a container or a service manager would, for this process and its children.
func deny(call uint32) {
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: call, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	runtime.LockOSThread()
	unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
	filter := unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]}
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_TSYNC, uintptr(unsafe.Pointer(&filter))); errno != 0 {
		panic(errno)
	}
}

func expect(t *testing.T, got Finding, verdict Verdict, words string) {
	t.Helper()
	if got.Verdict != verdict || !strings.Contains(got.Detail, words) {
		t.Errorf("got %+v, want %s with %q", got, verdict, words)
	}
}

func write(t *testing.T, mode os.FileMode) string {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte("text"), mode); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestRuntimeAndSandbox(t *testing.T) {
	for name, c := range map[string]struct {
		deny    int
		library string
		want    []string
	}{
		"fit":                {deny: unix.SYS_REBOOT, want: []string{"runtime ok", "seccomp"}},
		"no seccomp":         {deny: unix.SYS_SECCOMP, want: []string{"runtime ok", "sandbox fail this system offers no sandbox"}},
		"no Landlock":        {deny: unix.SYS_LANDLOCK_CREATE_RULESET, want: []string{"sandbox warn seccomp, without Landlock"}},
		"no shared memory":   {deny: unix.SYS_MEMFD_CREATE, want: []string{"runtime ok", "sandbox fail no model can run"}},
		"no runtime":         {deny: unix.SYS_REBOOT, library: "/nowhere", want: []string{"runtime fail cannot find", "sandbox fail"}},
		"a runtime of words": {deny: unix.SYS_REBOOT, library: write(t, 0o600), want: []string{"runtime fail cannot load", "sandbox fail"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			child := exec.CommandContext(t.Context(), os.Args[0])
			child.Env = append(os.Environ(), fmt.Sprint(denyVariable, "=", c.deny), ort.PathVariable+"="+c.library, "GORACE=atexit_sleep_ms=0")
			out, err := child.CombinedOutput()
			for _, want := range c.want {
				if err != nil || !strings.Contains(string(out), want) || name == "fit" && strings.Contains(string(out), "fail") {
					t.Errorf("want %q, got %v:\n%s", want, err, out)
				}
			}
		})
	}
}

func TestKey(t *testing.T) {
	path := filepath.Join(t.TempDir(), "a.key")
	expect(t, Key(path), Fail, "keygen")
	expect(t, Key(write(t, 0o600)), Fail, "not an identity key")
	if err := identityfile.WriteKey(identity.NewKey(), path); err != nil {
		t.Fatal(err)
	}
	expect(t, Key(path), OK, "fingerprint")
	os.Chmod(path, 0o640)
	expect(t, Key(path), Fail, "chmod 600")
}

func TestDisk(t *testing.T) {
	// The temporary folder may be in memory, and the source is not.
	const folder = "not/yet/made"
	expect(t, Disk(folder, DiskNeeds{SlowSync: time.Hour}), OK, "a sync takes")
	expect(t, Disk(folder, DiskNeeds{LeastBytes: math.MaxUint64}), Fail, "make room")
	expect(t, Disk(folder, DiskNeeds{AmpleBytes: math.MaxUint64}), Warn, "allow")
	expect(t, Disk(folder, DiskNeeds{SlowSync: -1}), Warn, "SSD")
	expect(t, Disk(filepath.Join(write(t, 0o600), "data"), DiskNeeds{}), Fail, "cannot write")
	expect(t, Disk("/proc/data", DiskNeeds{}), Fail, "cannot write")
	expect(t, Disk("/dev/shm/data", DiskNeeds{}), Warn, "in memory")
	if left, _ := filepath.Glob("doctor-*"); len(left) > 0 || nearestExisting(folder) != "." {
		t.Errorf("the check left files behind: %v", left)
	}
}

// membersAhead serves links whose clocks are ahead by so much, and which answer each call with an empty message.
func membersAhead(t *testing.T, skews ...time.Duration) *identity.Trust {
	genesis := &wire.Genesis{Name: "valley", Threshold: uint32(identity.Quorum(len(skews)))}
	for i, skew := range skews {
		key := identity.NewKey()
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		server := link.NewServer(key, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Date", time.Now().Add(skew).UTC().Format(http.TimeFormat))
			w.Header().Set("Content-Type", "application/proto")
		}), slog.New(slog.DiscardHandler))
		go server.ServeTLS(listener, "", "")
		t.Cleanup(func() { server.Close() })
		genesis.Members = append(genesis.Members, key.MemberCard(fmt.Sprint("m", i), listener.Addr().String(), fmt.Sprint("127.0.0.1:", i+1)))
	}
	trust, err := identity.NewTrust(genesis)
	if err != nil {
		t.Fatal(err)
	}
	return trust
}

func TestClock(t *testing.T) {
	clock := func(skews ...time.Duration) Finding {
		trust := membersAhead(t, skews...)
		return Clock(Survey(t.Context(), trust, link.Routes{}), trust.Cards()[0].Key)
	}
	const minute = time.Minute
	expect(t, clock(0, 0, time.Second, -time.Second), OK, "3 members")
	expect(t, clock(0, 0, 0, minute), OK, "agrees")
	expect(t, clock(0, 0, minute, minute), Fail, "behind")
	expect(t, clock(0, -minute, -minute, -minute), Fail, "ahead of")
	expect(t, clock(0, 0, 0, 0, 0, 0, minute, minute, minute, minute, minute, minute), Fail, "behind")
	expect(t, clock(0), Warn, "no other member")
	expect(t, clock(0, minute).Optional("no matter"), Warn, "no matter")
}

// A real consortium passes these checks, and warns of one member that is down, in e2e.TestGuides.
func TestReachability(t *testing.T) {
	trust := membersAhead(t, 0, 0, 0, 0)
	cards := trust.Cards()
	routes := link.Routes{API: map[string]string{"m0": "127.0.0.1:1", "m1": cards[2].ApiAddress}, Ledger: map[string]string{}}
	replies := Survey(t.Context(), trust, routes)
	for _, words := range []string{"0 of 4", "connection refused", "the server is not m1", "m2: the checkpoint is not from"} {
		expect(t, Reachability(replies), Fail, words)
	}
	probe := func(_ context.Context, card *wire.Card, routes link.Routes) error {
		if routes.Ledger[card.Name] == "" {
			return errors.New("no answer")
		}
		return nil
	}
	for i, verdict := range []Verdict{Fail, Fail, Warn, OK} {
		routes.Ledger[cards[i].Name] = cards[i].ApiAddress
		expect(t, LedgerPorts(t.Context(), replies, routes, probe), verdict, "ledger port")
	}
}
