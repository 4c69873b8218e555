package tallies

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// None of 988 hospitals reports, so every tally stays. One team sends all that it may, day after day, and then the others do.
func TestTheQueueOfAWidePanelIsShorterAndNoOneTeamFillsIt(t *testing.T) {
	t.Parallel()
	const seats = 988
	c, teams := lt.New(4), []string{"ada"}
	for i := range 20 {
		teams = append(teams, fmt.Sprint("team", i))
	}
	c.Launch(c.Spec("sepsis"), slices.Repeat([]uint64{100}, seats), teams...)
	l := new(load)
	agenda := func() *wire.Agenda { return lt.Must(c.View().Agenda()) }
	submitQuota := func(team string) (saved bool) {
		lt.Must(0, l.follow(c.View(), agenda()))
		if link.RetryAfter(l.roomFor(ledger.TestPanel("sepsis"), team)) > 0 {
			return false
		}
		day, offers := ledger.Day(c.At.TimeMs), &wire.Vouch{ClockMs: c.At.TimeMs}
		for model := range ledger.DailyQuota {
			offers.Offers = append(offers.Offers, &wire.OfferRef{Submission: c.Submission(team, "sepsis", fmt.Sprint(day, " ", model), day)})
		}
		c.Accept(c.Vouches(c.Quorum(), offers)...)
		return true
	}
	for day := 0; day < 10 && submitQuota("ada"); day++ {
		c.BlockAt(c.At.TimeMs+24*3_600_000, 0)
	}
	if n := len(agenda().Collecting); n != 80 {
		t.Errorf("one team has %d tallies collecting", n)
	}
	for _, team := range teams[1:] {
		submitQuota(team)
	}
	if n := len(agenda().Collecting); n != 260 {
		t.Errorf("%d tallies are collecting", n)
	}
	if err := l.roomFor(ledger.TestPanel("stroke"), "ada"); err != nil {
		t.Errorf("another challenge: %v", err)
	}
	lt.Must(0, l.follow(c.View(), &wire.Agenda{Tallies: agenda().Tallies}))
	if err := l.roomFor(ledger.TestPanel("sepsis"), "ada"); err != nil {
		t.Errorf("once the queue is gone: %v", err)
	}
}

// Thirteen teams send a day's quota of models on which five of 988 hospitals overrun, so that those collect for good.
func TestAFewTeamsModelsThatNeverFinishShutNoOtherOutOfAWidePanel(t *testing.T) {
	t.Parallel()
	c, teams := lt.New(4), []string{"ada"}
	for i := range 13 {
		teams = append(teams, fmt.Sprint("team", i))
	}
	c.Launch(c.Spec("sepsis"), slices.Repeat([]uint64{100}, 988), teams...)
	submitQuota := func(team string) {
		day, offers := ledger.Day(c.At.TimeMs), &wire.Vouch{ClockMs: c.At.TimeMs}
		for model := range ledger.DailyQuota {
			offers.Offers = append(offers.Offers, &wire.OfferRef{Submission: c.Submission(team, "sepsis", fmt.Sprint(day, " ", model), day)})
		}
		c.Accept(c.Vouches(c.Quorum(), offers)...)
	}
	claimAll := func(seat uint32) {
		name := lt.HospitalName(seat)
		for numbers := range slices.Chunk(lt.Must(c.View().Hospital(name)).Duties[0].Owed, 32) {
			c.Accept(c.Entry(name, &wire.Entry{Step: &wire.Entry_Working{Working: &wire.Working{SeenHeight: c.At.Height, Overruns: numbers}}}))
		}
	}
	l := new(load)
	roomFor := func(team string) error {
		lt.Must(0, l.follow(c.View(), lt.Must(c.View().Agenda())))
		return l.roomFor(ledger.TestPanel("sepsis"), team)
	}
	for _, team := range teams[1:] {
		submitQuota(team)
	}
	for seat := range uint32(ledger.MinHospitals) {
		if roomFor("ada") == nil {
			t.Errorf("the claims of %d hospitals lift the bound", seat)
		}
		claimAll(seat)
	}
	if err := roomFor("ada"); err != nil {
		t.Errorf("a team with nothing in the queue: %v", err)
	}
	for range 3 {
		c.BlockAt(c.At.TimeMs+24*3_600_000, 0)
		submitQuota(teams[1])
	}
	for seat := range uint32(ledger.MinHospitals) {
		claimAll(seat)
	}
	if roomFor(teams[1]) == nil {
		t.Error("a team with 80 such models may send more")
	}
}
