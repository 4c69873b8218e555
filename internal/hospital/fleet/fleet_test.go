package fleet

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset/recordsettest"
	"github.com/tallyboard/tallyboard/internal/hospital/schedule"
	"github.com/tallyboard/tallyboard/internal/hospital/worker"
	ww "github.com/tallyboard/tallyboard/internal/hospital/workerwire"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// workersOnly has no machine of the node's, so that placing a job starts nothing.
func workersOnly(set *recordset.Set, cores ...int) *Fleet {
	f := new(Fleet)
	for _, n := range cores {
		f.machines = append(f.machines, &machine{session: &session{roundsAlike: true}, cores: n, holds: []*recordset.Set{set}, places: map[bool]int{}})
	}
	return f
}

func jobOn(set *recordset.Set, due int, modelBytes uint32) worker.Job {
	tally := &wire.Tally{Submission: &wire.Signed{Payload: wire.Encode(&wire.Submission{ModelBytes: modelBytes})}}
	return worker.Job{Set: set, Form: form.Form{Spec: set.Spec, Tally: tally}, Turn: schedule.Turn{Due: time.Unix(int64(due), 0)}}
}

// The machines say that they have one core each, and some are slower. Each does its jobs one at a time.
func TestABurstIsSharedByHowFastMachinesReallyAre(t *testing.T) {
	set := recordsettest.Of(t, "sepsis", "0,well", "1,ill")
	for _, modelBytes := range []uint32{1, form.LargeRunBytes + 1} {
		const jobs = 1000
		f, takes, random := workersOnly(set, 1, 1, 1, 1), []int{10, 10, 20, 40}, rand.New(rand.NewPCG(1, 2))
		var left []*ticket
		for _, due := range random.Perm(jobs) {
			left = append(left, f.queue(jobOn(set, due, modelBytes), false))
		}
		now := 0
		for len(left) > 0 {
			now++
			for i, m := range f.machines {
				if at := slices.IndexFunc(left, func(t *ticket) bool { return t.on == m }); at >= 0 && now%takes[i] == 0 {
					left[at].Leave()
					left[at].Leave()
					left = slices.Delete(left, at, at+1)
				}
			}
			if !slices.IsSortedFunc(f.waiting, func(a, b *ticket) int { return a.job.Turn.Due.Compare(b.job.Turn.Due) }) {
				t.Fatal("jobs wait out of order")
			}
		}
		if best := jobs * 40 / 11; now > best*11/10 {
			t.Errorf("with files of %d bytes it took %d, and could take %d", modelBytes, now, best)
		}
		if slices.ContainsFunc(f.machines, func(m *machine) bool { return m.load != 0 || m.places[false] != 0 || m.places[true] != 0 }) {
			t.Error("a machine keeps a share of a job that has left")
		}
	}
}

func TestAWorkerGetsOnlyWhatItCanDoAsTheNodeWould(t *testing.T) {
	set := recordsettest.Of(t, "sepsis", "0,well", "1,ill")
	for name, c := range map[string]struct {
		change           func(*machine, *worker.Job)
		onlyHere, isSent bool
	}{
		"no flaw":             {func(*machine, *worker.Job) {}, false, true},
		"it failed elsewhere": {func(*machine, *worker.Job) {}, true, false},
		"another set":         {func(_ *machine, j *worker.Job) { j.Set = new(*set) }, false, false},
		"it has just failed":  {func(m *machine, _ *worker.Job) { m.restsUntil = time.Now().Add(time.Hour) }, false, false},
		"another processor":   {func(m *machine, _ *worker.Job) { m.roundsAlike = false }, false, false},
		"that, and proved": {func(m *machine, j *worker.Job) {
			m.roundsAlike, j.Form.Tally.Proof = false, new(wire.ProofDue)
		}, false, true},
	} {
		f, job := workersOnly(set, 4), jobOn(set, 0, 1)
		c.change(f.machines[0], &job)
		if isSent := f.queue(job, c.onlyHere).on != nil; isSent != c.isSent {
			t.Errorf("%s: it is sent: %t", name, isSent)
		}
	}
}

func TestJobsThatWaitInALaterTierKeepNoOtherFromItsPlace(t *testing.T) {
	set := recordsettest.Of(t, "sepsis", "0,well", "1,ill")
	f := workersOnly(set, 1, 1)
	for due := range 10 * leastPlaces {
		f.queue(jobOn(set, due, form.LargeRunBytes+1), false)
		long := f.queue(jobOn(set, due, 1), false)
		if long.on == nil {
			t.Fatalf("job %d has no place", due)
		}
		long.SetAside()
	}
}

func TestEachEndOfALinkTakesOnlyTheOthersKey(t *testing.T) {
	node, machine, stranger := identity.NewKey(), identity.NewKey(), identity.NewKey()
	listener := lt.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	for _, c := range []struct{ caller, answerer *identity.Key }{{node, machine}, {stranger, machine}, {node, stranger}} {
		heard := make(chan bool)
		go func() {
			call := callOn(tls.Server(lt.Must(listener.Accept()), link.Pair(c.answerer, node.Public())))
			defer call.Close()
			_, _, err := call.Receive(0)
			heard <- err == nil
		}()
		s := &session{address: listener.Addr().String(), tls: link.Pair(c.caller, machine.Public()), ctx: t.Context()}
		call, err := s.dial(t.Context())
		if err == nil {
			_ = call.Send(ww.Done(), nil) // a refusal may come first
		}
		if isHeard := <-heard; isHeard != (c.caller == node && c.answerer == machine) || errors.Is(err, link.ErrOtherKey) != (c.answerer == stranger) {
			t.Errorf("from %v to %v, a message was heard: %t, and dialling gave %v", c.caller, c.answerer, isHeard, err)
		}
	}
}

// Time is simulated.
func TestAnOrdinaryJobIsTakenBackFromAWorkerThatOnlyAnswers(t *testing.T) {
	for name, c := range map[string]struct {
		eachSecond func(*lending, *atomic.Uint64)
		want       error
	}{
		"nothing happens":       {func(*lending, *atomic.Uint64) {}, errStuck},
		"other jobs get on":     {func(_ *lending, progress *atomic.Uint64) { progress.Add(1) }, nil},
		"it is long":            {func(l *lending, _ *atomic.Uint64) { l.isLong.Store(true) }, nil},
		"it waits for the node": {func(l *lending, _ *atomic.Uint64) { l.questions.Store(1) }, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			l, progress := &lending{Loan: new(worker.Worker).Lend(worker.Job{Coordinator: quietCoordinator{}})}, new(atomic.Uint64)
			go func() {
				for wait.For(ctx, time.Second) {
					c.eachSecond(l, progress)
				}
			}()
			if err := l.watch(ctx, progress, l.standing()); err != c.want {
				t.Errorf("%s: it gave %v", name, err)
			}
		})
	}
}

// The worker still answers, and its job shows nothing more, as when its sandbox or its disk has hung.
func TestALongJobIsTakenBackFromAWorkerThatOnlyAnswers(t *testing.T) {
	if bugtest.StillOpen(t, "K20") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 24*time.Hour)
		defer cancel()
		l := &lending{Loan: new(worker.Worker).Lend(worker.Job{Coordinator: quietCoordinator{}})}
		l.isLong.Store(true)
		if err := l.watch(ctx, new(atomic.Uint64), l.standing()); err != errStuck {
			t.Errorf("after a day it gave %v", err)
		}
	})
}

type quietCoordinator struct{ worker.Coordinator }

func (quietCoordinator) Duty() *wire.Duty   { return nil }
func (quietCoordinator) SuspectsTeam() bool { return false }
