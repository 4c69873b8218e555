package prover

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallytest"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/model/modeltest"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset/recordsettest"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A scene is a set and a network with some units in each layer.
type scene struct {
	set   *recordset.Set
	entry *prepare.Entry
	form  form.Form
}

func newScene(t *testing.T, width, depth int) scene {
	spec := lt.Must((&challenge.File{
		Name: "sepsis", OrganiserKey: strings.Repeat("00", 32), Features: []string{"a", "b", "c", "d"}, Label: "y", Classes: []string{"well", "ill"},
		Noise: challenge.NoNoise(), DefaultScale: &challenge.Scale{Min: -8, Max: 8, Decimals: new(0)},
	}).Spec())
	path := ht.WriteFile(t, "records.csv", "a,b,c,d,y\n0,1,2,3,well\n-4,5,6,-7,ill\n8,8,0,1,ill\n")
	s := scene{set: lt.Must(recordsettest.Loader(ht.Key).Load(t.Context(), path, form.TestPanel(spec.Name), spec))}
	s.entry = lt.Must(prepare.InBins(spec, modeltest.ManyUnits(4, width, depth), nil))
	submission := &wire.Signed{Payload: wire.Encode(&wire.Submission{Model: wire.Hash(s.entry.File), Bins: s.entry.Bins})}
	tally := &wire.Tally{Id: wire.Hash(nil), Submission: submission, Proof: s.entry.Due(), Sampling: &wire.Sampling{Stride: 1, RareStride: 1}}
	s.form = form.Form{Spec: spec, Tally: tally, Enrolment: &wire.Enrolment{Records: 3}, Key: tallytest.New(4, 3).Key}
	return s
}

func (s scene) admit(t *testing.T, p *Process, onlySmall bool) (*Proof, error) {
	return p.Admit(t.Context(), s.set, Admission{Spec: s.form.Spec, Tally: s.form.Tally, File: s.entry.File, OnlySmall: onlySmall, Losses: 4})
}

func newShared(t *testing.T, mostBytes int64) *Shared {
	s := &Shared{Options: Options{Cores: 2, GarbageBytes: 8 << 20, MostGarbageBytes: 8 << 20, UsualBytes: mostBytes, MostBytes: mostBytes}}
	t.Cleanup(s.Close)
	return s
}

// A hospital gets one coin for a tally, so a second prover must ask for the first one's.
func TestAProverThatDiesOrHangsIsReplacedByOneThatCommitsAlike(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for a hang to be found")
	}
	s, shared := newScene(t, 4, 2), newShared(t, MostBytes)
	want := lt.Must(s.set.Integers.Commit(t.Context(), &s.form, s.entry.Proved, 1))
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP, syscall.SIGKILL} {
		p := lt.Must(shared.Get())
		f := lt.Must(s.admit(t, p, true))
		got := lt.Must(shared.Count(t.Context(), s.set, &s.form, s.entry.File))
		digest, err := f.Commit(t.Context(), &s.form, 2, time.Second, 0)
		if err != nil || !bytes.Equal(digest, want.Digest()) || !slices.Equal(got.Counts, want.Counts) || !slices.Equal(got.Outcomes, want.Outcomes) {
			t.Fatalf("it counts %v, and not %v, or has another digest: %v", got, want.Counts, err)
		}
		lt.Must(0, syscall.Kill(p.watch.pid, signal))
		for err == nil { // a signal takes a moment
			_, err = f.Commit(t.Context(), &s.form, 2, time.Second, 0)
		}
		if !errors.Is(err, ErrLost) {
			t.Fatalf("after %v, it gave %v", signal, err)
		}
	}
}

func TestAProverIsConfinedAndHasOnlyWhatItWasGiven(t *testing.T) {
	t.Setenv("SECRET", "of the parent")
	s, p := newScene(t, 4, 2), lt.Must(newShared(t, MostBytes).Get())
	defer lt.Must(s.admit(t, p, true)).Close()
	proc := fmt.Sprint("/proc/", p.watch.pid)
	for _, thread := range lt.Must(os.ReadDir(proc + "/task")) {
		if status := string(lt.Must(os.ReadFile(proc + "/task/" + thread.Name() + "/status"))); !strings.Contains(status, "Seccomp:\t2") || !strings.Contains(status, "NoNewPrivs:\t1") {
			t.Errorf("a thread has no filter:\n%s", status)
		}
	}
	for _, file := range lt.Must(s.set.Copy()).Data {
		if _, err := file.WriteAt([]byte{1}, 0); err == nil {
			t.Error("it could change the records")
		}
	}
	if environment, _ := os.ReadFile(proc + "/environ"); bytes.Contains(environment, []byte("SECRET")) { // only root can read that
		t.Error("it has its parent's environment")
	}
}

func TestALargeCircuitIsLeftToAProverOfItsOwnWhoseLimitHolds(t *testing.T) {
	if testing.Short() {
		t.Skip("it compiles a large circuit")
	}
	s := newScene(t, 128, 118)
	if _, err := s.admit(t, lt.Must(newShared(t, MostBytes).Get()), true); !errors.Is(err, proving.ErrLarge) {
		t.Errorf("the shared prover gave %v", err)
	}
	f, err := s.admit(t, lt.Must(newShared(t, MostBytes).Get()), false)
	if err != nil || f.Bytes != s.entry.Proved.ProverBytes() {
		t.Fatal(err)
	}
	if _, err := s.admit(t, lt.Must(newShared(t, 16<<20).Get()), false); !errors.Is(err, ErrLost) {
		t.Errorf("a prover with too little memory gave %v", err)
	}
}

func TestOnlyAProverThatRestsOrSpinsHasHung(t *testing.T) {
	paused := new(atomic.Bool)
	paused.Store(true)
	for name, c := range map[string]struct {
		calls    []call
		eachLook time.Duration
		endsAt   int // the look, or 0
	}{
		"stopped":              {[]call{{cores: 1, limit: time.Hour}}, 0, idleLooks},
		"only its timers run":  {[]call{{cores: 1, limit: time.Hour}}, 50 * time.Microsecond, idleLooks},
		"on a crowded machine": {[]call{{cores: 1, limit: time.Second}}, time.Millisecond, 0},
		"paused":               {[]call{{cores: 1, limit: time.Second, paused: paused}}, 0, 0},
		"paused beside work":   {[]call{{cores: 1, limit: time.Second, paused: paused}, {cores: 1, limit: time.Hour}}, lookEvery, 0},
		"spinning":             {[]call{{cores: 1, limit: allowance}}, lookEvery, 9},
		"stuck beside work":    {[]call{{cores: 1, limit: allowance}, {cores: 3, limit: time.Hour}}, 4 * lookEvery, 9},
	} {
		w, ended := &watchdog{calls: map[*call]bool{}}, 0
		for i := range c.calls {
			w.calls[&c.calls[i]] = true
		}
		for look := 1; look < 500 && ended == 0; look++ {
			if w.judge(time.Duration(look)*c.eachLook) != nil {
				ended = look
			}
		}
		if ended != c.endsAt {
			t.Errorf("%s: it is ended at look %d, want %d", name, ended, c.endsAt)
		}
	}
}

func TestASpareProverServesOnlyOneTaskAtATimeAndOnlyWhileItIsFit(t *testing.T) {
	var spare Spare
	s, o := newScene(t, 8, 1), newShared(t, MostBytes).Options
	first := lt.Must(spare.Take(o))
	for range 2 {
		lt.Must(s.admit(t, first, false)).Close()
		spare.Keep(first)
		if lt.Must(spare.Take(o)) != first {
			t.Fatal("the next task gets a new prover")
		}
	}
	second := lt.Must(spare.Take(o))
	spare.Keep(first)
	spare.Keep(second)
	if second == first || first.life.Err() == nil {
		t.Fatal("two tasks have shared a prover, or two are kept")
	}
	second.Close()
	third := lt.Must(spare.Take(o))
	spare.Keep(third)
	o.MostBytes *= 2
	fourth := lt.Must(spare.Take(o))
	if third == second || fourth == third || third.life.Err() == nil {
		t.Fatal("a prover was taken that had ended, or had other limits")
	}
	spare.Close()
	spare.Keep(fourth)
	if fourth.life.Err() == nil {
		t.Error("a prover outlives its worker")
	}
}

func TestAProverDoesWithoutTheFeaturesThatItsParentDoesWithout(t *testing.T) {
	t.Setenv("GODEBUG", "cpu.avx512f=off,gctrace=1,cpu.avx512ifma=off")
	if got := environment(2); got[len(got)-1] != "GODEBUG=cpu.avx512f=off,cpu.avx512ifma=off" {
		t.Errorf("its environment is %q", got)
	}
}
