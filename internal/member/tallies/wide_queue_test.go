package tallies

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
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
		if link.RetryAfter(l.roomFor(form.TestPanel("sepsis"), team)) > 0 {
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
	if err := l.roomFor(form.TestPanel("stroke"), "ada"); err != nil {
		t.Errorf("another challenge: %v", err)
	}
	lt.Must(0, l.follow(c.View(), &wire.Agenda{Tallies: agenda().Tallies}))
	if err := l.roomFor(form.TestPanel("sepsis"), "ada"); err != nil {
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
		return l.roomFor(form.TestPanel("sepsis"), team)
	}
	for _, team := range teams[1:] {
		submitQuota(team)
	}
	for seat := range uint32(form.MinHospitals) {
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
	for seat := range uint32(form.MinHospitals) {
		claimAll(seat)
	}
	if roomFor(teams[1]) == nil {
		t.Error("a team with 80 such models may send more")
	}
}

// K is 500 of 988 hospitals, so a model that one of them never finishes collects for good. One team's are the twenty that would fill the queue.
func TestModelsThatOneHospitalNeverFinishesShutNoOtherOutOfAWidePanel(t *testing.T) {
	t.Parallel()
	const seats = 988
	c, teams := lt.New(4), []string{"ada"}
	for i := range 14 {
		teams = append(teams, fmt.Sprint("team", i))
	}
	spec := c.Spec("sepsis")
	spec.MinHospitals, spec.StallMs, spec.SilenceMs = 500, 4000, 4000
	c.Launch(spec, slices.Repeat([]uint64{100}, seats), teams...)
	submitQuotas := func(teams ...string) {
		day, offers := ledger.Day(c.At.TimeMs), &wire.Vouch{ClockMs: c.At.TimeMs}
		for _, team := range teams {
			for model := range ledger.DailyQuota {
				offers.Offers = append(offers.Offers, &wire.OfferRef{Submission: c.Submission(team, "sepsis", fmt.Sprint(model), day)})
			}
		}
		c.Accept(c.Vouches(c.Quorum(), offers)...)
	}
	duty := func() *wire.Duty { return lt.Must(c.View().Hospital("h0")).Duties[0] }
	claimAll := func() {
		for numbers := range slices.Chunk(duty().Owed, 32) {
			c.Accept(c.Entry("h0", &wire.Entry{Step: &wire.Entry_Working{Working: &wire.Working{SeenHeight: c.At.Height, Overruns: numbers}}}))
		}
	}
	roomForAda := func() error {
		l := new(load)
		lt.Must(0, l.follow(c.View(), lt.Must(c.View().Agenda())))
		return l.roomFor(form.TestPanel("sepsis"), "ada")
	}

	submitQuotas(teams[1])
	claimAll()
	for _, number := range duty().Owed {
		reports := new(wire.Vouch)
		for seat := uint32(1); seat < seats; seat++ {
			reports.Reports = append(reports.Reports, lt.MadeUp(number, seat, ""))
		}
		c.BlockAt(c.At.TimeMs, c.NextProposer(), c.Vouches(c.Quorum(), reports)...)
	}
	for end := c.At.TimeMs + 11*int64(spec.StallMs); c.At.TimeMs < end; {
		c.BlockAt(c.At.TimeMs+500, c.NextProposer(), c.Working("h0"))
	}
	submitQuotas(teams[2:14]...)
	if n := len(lt.Must(c.View().Agenda()).Collecting); n != 260 {
		t.Fatalf("%d tallies are collecting", n)
	}
	if err := roomForAda(); err != nil {
		t.Errorf("a team with nothing in the queue: %v", err)
	}
	submitQuotas(teams[14])
	claimAll()
	if roomForAda() == nil {
		t.Error("one hospital's claims lift the bound while the others are at work")
	}
}
