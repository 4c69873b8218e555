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
