package tallies_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/member/tallies"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// drawnOut stands for peers that draw out the fetch of a report which they lack, for as long as it is wanted.
type drawnOut struct {
	*membertest.Member
	began *atomic.Bool
}

func (m drawnOut) FetchEvidence(ctx context.Context, id []byte, hashes [][]byte, holders []uint32, keep func(...[]byte) error) error {
	err := m.Member.FetchEvidence(ctx, id, hashes, holders, keep)
	if err != nil {
		m.began.Store(true)
		<-ctx.Done()
	}
	return err
}

// rigWithSlowPeers returns a rig that is running, with one line of turns and a room for one sum.
func rigWithSlowPeers(t *testing.T) (rig, drawnOut) {
	t.Parallel()
	c := lt.New(4)
	c.Launch(c.Spec("sepsis"), slices.Repeat([]uint64{10}, hospitals), "ada")
	m, log, fail := membertest.New(t, c), slog.New(slog.DiscardHandler), func(err error) { t.Error(err) }
	peers := drawnOut{m, new(atomic.Bool)}
	keeper := lt.Must(blobs.Open(t.Context(), blobs.Config{Dir: t.TempDir(), Replica: m.Replica, Peers: peers, Log: log, Fail: fail, Replicated: func(error) {}}))
	t.Cleanup(keeper.Close)
	r := rig{m, lt.Must(tallies.New(t.Context(), tallies.Config{
		Replica: m.Replica, Peers: m, Submitter: m.Submitter, Blobs: keeper, Log: log, Cores: 2, Fail: fail, EaseBlocks: func(_, _ time.Duration) {},
	})), t}
	r.MakeEveryTallyWide()
	r.start()
	return r, peers
}

// One tally lacks a report that nobody gives, one gets no shares, and one gets a false share where it needs a good one.
func TestTalliesThatCannotBeDecryptedHoldUpNoOther(t *testing.T) {
	r, peers := rigWithSlowPeers(t)
	c := r.Consortium
	lost, unshared, liedTo, sound := c.Save("ada", "sepsis", "a"), c.Save("ada", "sepsis", "b"), c.Save("ada", "sepsis", "c"), c.Save("ada", "sepsis", "d")

	vouch := new(wire.Vouch)
	for seat := range uint32(hospitals) {
		vouch.Reports = append(vouch.Reports, r.Keep(lost, seat, r.Report(lost, seat)))
	}
	c.Accept(c.Vouches([]uint32{1, 2, 3}, vouch)...)
	r.Await("a fetch of what nobody gives", peers.began.Load)

	r.sealWithout(unshared)
	r.sealWithout(liedTo)
	r.CatchUp()
	r.TakeShare(r.Roster().Members[1], r.FalseShare(liedTo, 1, r.Sum(liedTo)))
	r.TakeShare(r.Roster().Members[2], r.Share(liedTo, 2, r.Sum(liedTo)))
	r.Await("its accusation", func() bool { return r.accuses(liedTo, wire.Role_ROLE_MEMBER, 1) })

	r.sealWithout(sound)
	r.CatchUp()
	r.decryptWith(sound, 1, 2)
	r.decryptWith(liedTo, 3)
	r.decryptWith(unshared, 2, 3)
}

// More reports are being fetched than there are slots. A sum whose reports are all on the disk, as after a restart, needs no peer.
func TestFetchesThatFillTheirSlotsHoldUpNoSumFromTheDisk(t *testing.T) {
	r, _ := rigWithSlowPeers(t)
	for i := range ledger.DailyQuota - 1 {
		number, vouch := r.Save("ada", "sepsis", fmt.Sprint("model ", i)), new(wire.Vouch)
		for seat := range uint32(hospitals) {
			vouch.Reports = append(vouch.Reports, r.Keep(number, seat, r.Report(number, seat)))
		}
		r.Consortium.Accept(r.Vouches([]uint32{1, 2, 3}, vouch)...)
	}
	r.Await("the fetches to fill their slots", r.FetchesAreFull)

	number, vouch := r.Save("ada", "sepsis", "on the disk"), new(wire.Vouch)
	for seat := range uint32(hospitals) {
		report := r.Report(number, seat)
		lt.Must(0, r.Worker.Blobs.PutEvidence(r.Tally(number).Id, report))
		vouch.Reports = append(vouch.Reports, r.Keep(number, seat, report))
	}
	r.Consortium.Accept(r.Vouches([]uint32{1, 2, 3}, vouch)...)
	r.CatchUp()
	r.decryptWith(number, 1, 2)
}

// One tally is a share short, and a liar sends false ones for it without end.
func TestFalseSharesKeepNoTurn(t *testing.T) {
	r, _ := rigWithSlowPeers(t)
	liedTo, sound, liar := r.Save("ada", "sepsis", "a"), r.Save("ada", "sepsis", "b"), r.Roster().Members[1]
	r.sealWithout(liedTo)
	r.CatchUp()
	r.TakeShare(r.Roster().Members[2], r.Share(liedTo, 2, r.Sum(liedTo)))
	lie := r.FalseShare(liedTo, 1, r.Sum(liedTo))
	ctx, stop := context.WithCancel(t.Context())
	var lying sync.WaitGroup
	defer lying.Wait()
	defer stop()
	lying.Go(func() {
		for wait.For(ctx, 100*time.Microsecond) {
			r.TakeShare(liar, lie)
		}
	})
	r.Await("its accusation", func() bool { return r.accuses(liedTo, wire.Role_ROLE_MEMBER, 1) })

	r.sealWithout(sound)
	r.CatchUp()
	r.decryptWith(sound, 2, 3)
	r.decryptWith(liedTo, 3)
}

// Totals give way while reports are added, taken off and fetched. Each seat has also sent this member a report that the seal leaves out.
func TestSumsAreRightThoughTotalsGiveWayAtAnyMoment(t *testing.T) {
	r := newRig(t)
	ctx, stop := context.WithCancel(t.Context())
	var work sync.WaitGroup
	defer work.Wait()
	defer stop()
	work.Go(func() {
		for i := 0; wait.For(ctx, time.Duration(i%50)*time.Millisecond); i++ {
			r.GiveUpTotals()
		}
	})
	var numbers []uint64
	for i := range ledger.DailyQuota {
		number, vouch := r.Save("ada", "sepsis", fmt.Sprint("model ", i)), new(wire.Vouch)
		r.CatchUp()
		numbers = append(numbers, number)
		for seat := range uint32(hospitals) {
			key, stray, sealed := r.Key(lt.HospitalName(seat)).Public(), r.Report(number, seat), r.Report(number, seat)
			r.Hold(sealed)
			vouch.Reports = append(vouch.Reports, r.Keep(number, seat, sealed))
			for _, report := range [][]byte{stray, sealed} {
				work.Go(func() { _ = r.TakeReport(ctx, key, report, nil) }) // a late one may be refused
			}
		}
		r.Consortium.Accept(r.Vouches([]uint32{1, 2, 3}, vouch)...)
	}
	r.CatchUp()
	for _, number := range numbers {
		r.decryptWith(number, 1, 2)
		if accused := r.progress(number).Accusations; len(accused) > 0 {
			t.Errorf("nobody has lied, and it accuses %v", accused)
		}
	}
}
