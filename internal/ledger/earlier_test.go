package ledger_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestWorkThatWasSavedUnderVersion1KeepsItsFiguresAfterTheSwitch(t *testing.T) {
	c := lt.NewUnder(1, 4)
	c.Launch(c.Spec("sepsis"), []uint64{100, 100, 100, 100, 100}, "ada")
	before := c.Save("ada", "sepsis", "saved before")
	offered := c.Submission("ada", "sepsis", "on its way", ledger.Day(c.At.TimeMs))
	c.Accept(c.Vouch(0, &wire.Vouch{Offers: []*wire.OfferRef{{Submission: offered}}, ClockMs: c.At.TimeMs}))
	if _, err := c.View().CheckSubmission(offered); err == nil || !strings.Contains(err.Error(), "tallyboard member rules") {
		t.Errorf("before the switch, a submission got %v", err)
	}

	motion := &wire.Motion{To: &wire.Motion_SwitchRules{SwitchRules: &wire.RulesSwitch{Version: version.Rules}}}
	c.Accept(lt.Each(c.Quorum(), func(member uint32) []byte { return c.Approve(member, motion) })...)
	if offers := lt.Must(c.View().Agenda()).Offers; len(offers) != 1 {
		t.Fatalf("before the switch there are %d offers", len(offers))
	}
	c.Block()
	if offers := lt.Must(c.View().Agenda()).Offers; c.At.Rules != version.Rules || len(offers) != 0 {
		t.Fatalf("the rules are at version %d, and %d offers outlived the rules that admitted them", c.At.Rules, len(offers))
	}
	lt.Must(c.View().CheckSubmission(offered))

	after := c.Save("ada", "sepsis", "on its way")
	for row, want := range []struct {
		number  uint64
		figures uint32
	}{{before, 1}, {after, version.Figures.Newest()}} {
		c.Collect(want.number)
		c.Publish(want.number)
		published := lt.Must(wire.Decode[wire.Row](lt.Must(c.View().EncodedRow("sepsis", uint64(row)))))
		if got := max(published.Figures, 1); got != want.figures {
			t.Errorf("tally %d has figures of version %d, not %d", want.number, got, want.figures)
		}
	}
}

// Each wait is half over at the switch.
func TestLeasesGoOnFromTheTimersOfVersion1(t *testing.T) {
	for claims, whole := range map[bool]time.Duration{false: 4 * time.Second, true: 40 * time.Second} {
		s := &stage{Consortium: lt.NewUnder(1, 4)}
		spec := s.Spec("sepsis")
		shortTimers(spec)
		s.Launch(spec, equalSets(10, 100), "ada", "bob")
		number := s.saveWithout(10, 9)
		if claims {
			s.claim(9, number)
		}
		waited := s.wait(whole/2, nil, 9)
		motion := &wire.Motion{To: &wire.Motion_SwitchRules{SwitchRules: &wire.RulesSwitch{Version: version.Rules}}}
		s.Accept(lt.Each(s.Quorum(), func(member uint32) []byte { return s.Approve(member, motion) })...)
		waited += s.wait(2*whole, s.sealed(number), 9)
		if (waited - whole).Abs() > time.Second {
			t.Errorf("a wait of %v took %v", whole, waited)
		}
	}
}
