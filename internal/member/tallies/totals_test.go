package tallies_test

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/tallies"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// smallCapacity stands for a member's, so that a short queue is several times as large.
const smallCapacity = 1 << 20

// liveBytes counts for the whole process, so a test that uses it cannot be parallel.
func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools of spare buffers
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// A backlog is one team's quota on a challenge with noise, with every hospital's report on each.
type backlog struct {
	rig
	numbers []uint64
	reports map[uint64][][]byte // by tally, and then by seat
}

func newBacklog(t *testing.T) backlog { return backlogOf(t, "ada") }

// backlogOf has the quota of each of these teams.
func backlogOf(t *testing.T, teams ...string) backlog {
	c := lt.New(4)
	spec := c.NoisySpec("sepsis", uint32(len(teams)), ledger.DailyQuota+1)
	spec.Targets[0].Bins = 128
	c.Launch(spec, slices.Repeat([]uint64{1000}, hospitals), teams...)
	fair.Memory.Limit(smallCapacity, 0)
	t.Cleanup(func() { fair.Memory.Limit(math.MaxInt, 0) })
	b := backlog{rig: startRig(t, c), reports: map[uint64][][]byte{}}
	for i := range len(teams) * ledger.DailyQuota {
		number := c.Save(teams[i/ledger.DailyQuota], "sepsis", fmt.Sprint("model ", i))
		b.numbers = append(b.numbers, number)
		for seat := range uint32(hospitals) {
			b.reports[number] = append(b.reports[number], c.Report(number, seat))
		}
	}
	b.CatchUp()
	return b
}

// deliverAll hands the member so many hospitals' reports on each of these tallies.
func (b backlog) deliverAll(seats uint32, numbers ...uint64) {
	for _, number := range numbers {
		var sending sync.WaitGroup
		for seat := range seats {
			sending.Go(func() {
				if err := b.deliver(seat, b.reports[number][seat]); err != nil {
					b.t.Error(err)
				}
			})
		}
		sending.Wait()
	}
}

// seal has the other members seal these tallies in one block, and send their shares of each coin.
func (b backlog) seal(numbers ...uint64) {
	b.sealElsewhere(numbers...)
	b.learnOfSeals(numbers...)
}

func (b backlog) sealElsewhere(numbers ...uint64) {
	vouch := new(wire.Vouch)
	for _, number := range numbers {
		for seat, report := range b.reports[number] {
			b.Hold(report)
			vouch.Reports = append(vouch.Reports, b.Keep(number, uint32(seat), report))
		}
	}
	b.Consortium.Accept(b.Vouches([]uint32{1, 2, 3}, vouch)...)
}

func (b backlog) learnOfSeals(numbers ...uint64) {
	b.CatchUp()
	for _, number := range numbers {
		for _, peer := range b.Roster().Members[1:] {
			b.TakeCoinShare(peer, &wire.NoiseCoinShare{Tally: number, Share: b.NoiseCoinShare(number, peer.Id)})
		}
	}
}

// One hospital is slow, so every tally stays pending. The totals that gave way must still come out right.
func TestTheRunningTotalsOfABacklogStayWithinTheCapacity(t *testing.T) {
	b := newBacklog(t)
	b.deliverAll(hospitals-1, b.numbers[0]) // for the tables that the first check builds
	before := liveBytes()
	b.deliverAll(hospitals-1, b.numbers[1:]...)
	grown := liveBytes() - before
	if grown > 3*smallCapacity {
		t.Errorf("the pending tallies hold %d KiB, with a capacity of %d", grown>>10, smallCapacity>>10)
	}
	b.seal(b.numbers...)
	for _, number := range b.numbers {
		b.decryptWith(number, 1, 2)
	}
}

// sealAtOnce seals the whole queue in one block, and returns what the member holds while the other members' shares are late.
func (b backlog) sealAtOnce() (grown int) {
	b.deliverAll(hospitals-1, b.numbers[0])
	before := liveBytes()
	b.seal(b.numbers...)
	b.awaitShares()
	return liveBytes() - before
}

func (b backlog) awaitShares() {
	b.Await("its shares", func() bool {
		shared := map[uint64]bool{}
		for _, signed := range b.sharesSent() {
			shared[lt.Must(wire.Decode[wire.Share](signed.Payload)).Tally] = true
		}
		return len(shared) == len(b.numbers)
	})
}

func TestABacklogThatIsSealedAtOnceStaysWithinTheCapacity(t *testing.T) {
	grown := newBacklog(t).sealAtOnce()
	t.Logf("the sealed tallies hold %d KiB, with a capacity of %d", grown>>10, smallCapacity>>10)
	if grown > 2*smallCapacity {
		t.Fail()
	}
}

// A capacity of an eighth stands for a queue that is eight times as long.
// The test's own ledger and its record of what the member has sent are left out, since those alone pass the limit.
// What is left is mostly the member's notes on each tally.
func TestALongerBacklogThatIsSealedAtOnceStaysWithinTheCapacity(t *testing.T) {
	if bugtest.StillOpen(t, "R101") {
		return
	}
	const capacity = smallCapacity / 8
	b := backlogOf(t, "ada", "bob", "cat")
	fair.Memory.Limit(capacity, 0)
	b.deliverAll(hospitals-1, b.numbers[0])
	b.sealElsewhere(b.numbers...)
	before := liveBytes()
	b.learnOfSeals(b.numbers...)
	b.awaitShares()
	b.ForgetSent()
	grown := liveBytes() - before
	if grown > 2*capacity {
		t.Errorf("the sealed tallies hold %d KiB, with a capacity of %d", grown>>10, capacity>>10)
	}
}

func TestThePoolsGiveWayToTheStatesOfABacklog(t *testing.T) {
	b := backlogOf(t, "ada", "bob", "cat")
	hasRoom := func() bool {
		claim := fair.Memory.Pool(smallCapacity).Claim(fair.Owner{"other"}, smallCapacity/3, func() {})
		if claim != nil {
			claim.Release()
		}
		return claim != nil
	}
	if !hasRoom() {
		t.Fatal("the pools have no room before any tally has a state")
	}
	fair.Memory.Limit(0, 0) // so that no total or shelf is in a pool
	b.seal(b.numbers...)
	b.awaitShares()
	fair.Memory.Limit(smallCapacity, 0)
	if hasRoom() {
		t.Error("the pools have as much room beside 60 sealed tallies")
	}
}

func TestWhatAMemberHoldsFollowsItsHospitalsItsQueueAndItsWidestSum(t *testing.T) {
	c := lt.New(4)
	c.Launch(c.Spec("exact"), slices.Repeat([]uint64{1000}, 20), "ada")
	idle := lt.Must(tallies.HeldBytes(c.View()))
	for i := range 10 {
		c.Save("ada", "exact", fmt.Sprint(i))
	}
	queued := lt.Must(tallies.HeldBytes(c.View()))
	spec := c.NoisySpec("noisy", 1, 1)
	spec.Targets[0].Bins = 128
	c.Launch(spec, slices.Repeat([]uint64{1000}, 20), "ada")
	if wide := lt.Must(tallies.HeldBytes(c.View())); idle < 20*384<<10 || queued-idle < 10*10<<10 || wide-queued < 20*256*64 {
		t.Errorf("it holds %d bytes at rest, %d with a queue, and %d with a wide sum", idle, queued, wide)
	}
}

// Each tally has the member's own share and one peer's, and lacks a third. Those and the sums take over 700 KiB.
// The test's own record of what the member has sent is left out.
func TestTheSumsAndSharesOfALongerBacklogWaitOnTheDisk(t *testing.T) {
	const capacity = smallCapacity / 8
	b := newBacklog(t)
	fair.Memory.Limit(capacity, 0)
	b.deliverAll(hospitals-1, b.numbers[0])
	b.sealElsewhere(b.numbers...)
	shares := map[uint64][]byte{}
	for _, number := range b.numbers {
		shares[number] = wire.Encode(b.Share(number, 1, b.Sum(number)))
	}
	before := liveBytes()
	b.learnOfSeals(b.numbers...)
	for _, share := range shares {
		b.TakeShare(b.Roster().Members[1], lt.Must(wire.Decode[wire.Signed](share)))
	}
	b.awaitShares()
	b.ForgetSent()
	grown := liveBytes() - before
	runtime.KeepAlive(shares)
	t.Logf("the sealed tallies hold %d KiB, with a capacity of %d", grown>>10, capacity>>10)
	if grown > 5*capacity {
		t.Fail()
	}
	for _, number := range b.numbers {
		b.decryptWith(number, 2)
	}
}
