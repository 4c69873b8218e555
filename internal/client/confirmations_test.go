package client_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/client"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// posted is scripted for one ledger that takes entries. The first entry goes to first, if that is set, as to the one member that lies.
type posted struct {
	scripted
	c     *lt.Consortium
	first func(entry []byte) error
}

func (p *posted) Post(_ context.Context, signed *wire.Signed) (*wire.Moment, error) {
	p.turn <- struct{}{}
	defer func() { <-p.turn }()
	take := func(entry []byte) error { return p.c.Block(entry).Verdicts[0] }
	if p.first != nil {
		take, p.first = p.first, nil
	}
	if err := take(wire.Encode(signed)); err != nil {
		return nil, link.Send(err)
	}
	return &wire.Moment{Height: p.c.At.Height}, nil
}

func postingAs(t *testing.T, c *lt.Consortium, party string, first func(entry []byte) error) (context.Context, *client.Client) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	reads := scripted{pick: func(*wire.Query) (*lt.Consortium, error) { return c, nil }, turn: make(chan struct{}, 1)}
	return ctx, answeredBy(t, c, c.Key(party), &posted{reads, c, first})
}

func sepsis() *lt.Consortium {
	c := lt.New(4)
	spec := c.Spec("sepsis")
	spec.ClosesMs, spec.FinalPatienceMs = c.At.TimeMs+60_000, spec.StallMs
	c.Launch(spec, []uint64{10, 10, 10, 10, 10}, "ada")
	return c
}

// Nobody lies here. What the motion would do has been done in another way, so no read will ever show that it passed.
func TestAMotionThatComesTooLateIsRefusedAtOnce(t *testing.T) {
	t.Parallel()
	c := sepsis()
	id := c.Tally(c.Save("ada", "sepsis", "first")).Id
	c.Pass(lt.SetAsideMotion(id, wire.Grounds_GROUNDS_OVERRUN))
	c.Accept(c.Entry("ada", &wire.Entry{Step: &wire.Entry_Renounce{Renounce: new(wire.Empty)}}))
	for words, motion := range map[string]*wire.Motion{
		"revoked already":   lt.RevocationMotion(c.Key("ada").Public(), nil),
		"set aside already": lt.SetAsideMotion(id, wire.Grounds_GROUNDS_HOSTILE),
	} {
		ctx, cl := postingAs(t, c.Clone(), lt.MemberName(3), nil)
		if _, err := cl.Approve(ctx, motion); wire.ReasonOf(err) != wire.Reason_REASON_REPLAYED || !strings.Contains(err.Error(), words) {
			t.Errorf("the members say %q, and the client: %v", words, err)
		}
	}
}

// The liar says yes to an entry that the ledger refuses, and the state is close to what the entry would have made.
func TestALiarsYesConfirmsNothingThatTheLedgerRefuses(t *testing.T) {
	t.Parallel()
	base := sepsis()
	invite := func(card *wire.Card) func(context.Context, *client.Client) error {
		return func(ctx context.Context, cl *client.Client) error { return cl.Invite(ctx, "sepsis", card) }
	}
	ada := base.Key("ada")
	for name, test := range map[string]struct {
		before *wire.Motion
		call   func(context.Context, *client.Client) error
	}{
		"opening a withdrawn challenge": {
			&wire.Motion{To: &wire.Motion_AmendChallenge{AmendChallenge: &wire.Amendment{Challenge: "sepsis", Revision: 1, Withdraw: true}}},
			func(ctx context.Context, cl *client.Client) error { return cl.Open(ctx, "sepsis") },
		},
		"inviting a revoked key":            {lt.RevocationMotion(ada.Public(), nil), invite(ada.TeamCard("ada"))},
		"inviting a key that was replaced":  {lt.RevocationMotion(ada.Public(), base.Key("next").Public()), invite(ada.TeamCard("ada"))},
		"inviting a key under another name": {nil, invite(ada.TeamCard("eve"))},
	} {
		c := base.Clone()
		if test.before != nil {
			c.Pass(test.before)
		}
		if err := test.call(postingAs(t, c, lt.Organiser, func([]byte) error { return nil })); wire.ReasonOf(err) == wire.Reason_REASON_UNSPECIFIED {
			t.Errorf("%s gave %v", name, err)
		}
	}
}

// The first member gets a team's choice in, and keeps quiet. By the time the others are asked, the challenge has closed.
func TestAChoiceThatCountsIsNotCalledRefused(t *testing.T) {
	t.Parallel()
	for _, getsIn := range []bool{true, false} {
		c := sepsis()
		chosen := c.Save("ada", "sepsis", "first")
		c.Save("ada", "sepsis", "second")
		ctx, cl := postingAs(t, c, "ada", func(entry []byte) error {
			if getsIn {
				c.Accept(entry)
			}
			c.Block()
			c.BlockAt(c.At.TimeMs+60_000, c.NextProposer())
			return errors.New("down")
		})
		err := cl.Choose(ctx, must(cl.TallyStatus(ctx, chosen)))
		team := must(cl.Team(ctx, c.Key("ada").Public()))
		if counts := state.Entered(state.EntrantOf(team, "sepsis")) == chosen; counts != getsIn || counts != (err == nil) {
			t.Errorf("does the choice count? %t; the team is told: %v", counts, err)
		}
	}
}

// W533: the ledger still holds the choice, so nothing is sent that it could refuse.
func TestAChoiceThatCanGiveNoScoreIsNotConfirmedAgain(t *testing.T) {
	t.Parallel()
	for _, want := range []wire.Reason{wire.Reason_REASON_SET_ASIDE, wire.Reason_REASON_CLOSED} {
		c := sepsis()
		number := c.Save("ada", "sepsis", "first")
		c.Accept(c.Choose("ada", number, 1))
		c.Block()
		ctx, cl := postingAs(t, c.Clone(), "ada", nil)
		status := must(cl.TallyStatus(ctx, number))
		if err := cl.Choose(ctx, status); err != nil {
			t.Fatal(err)
		}
		if want == wire.Reason_REASON_SET_ASIDE {
			c.Pass(lt.SetAsideMotion(status.ID, wire.Grounds_GROUNDS_OVERRUN))
		} else {
			c.Pass(&wire.Motion{To: &wire.Motion_AmendChallenge{AmendChallenge: &wire.Amendment{Challenge: "sepsis", Revision: 1, Withdraw: true}}})
		}
		ctx, cl = postingAs(t, c, "ada", nil)
		if err := cl.Choose(ctx, status); wire.ReasonOf(err) != want {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

// F81
func TestAModelWhoseSecondScoreWasCalledHostileCannotBeChosen(t *testing.T) {
	t.Parallel()
	for _, wasChosen := range []bool{false, true} {
		c, vouch := lt.New(4), new(wire.Vouch)
		spec := c.Spec("sepsis")
		spec.ClosesMs, spec.FinalPatienceMs = c.At.TimeMs+60_000, spec.StallMs
		c.Launch(spec, slices.Repeat([]uint64{10}, 10), "ada")
		number := c.Save("ada", "sepsis", "first")
		if wasChosen {
			c.Accept(c.Choose("ada", number, 1))
		}
		for seat := range uint32(9) {
			vouch.Reports = append(vouch.Reports, lt.MadeUp(number, seat, ""))
		}
		for c.Accept(c.Vouches(c.Quorum(), vouch)...); c.Tally(number).Seal == nil; {
			c.Block()
		}
		c.PretendToPublish(number)
		c.Accept(c.Working("h9"))
		c.Pass(lt.SetAsideMotion(state.RescoreID(c.Tally(number).Id), wire.Grounds_GROUNDS_HOSTILE))
		ctx, cl := t.Context(), answeredBy(t, c, c.Key("ada"), withholdingOn(c))
		if err := cl.Choose(ctx, must(cl.TallyStatus(ctx, number))); wire.ReasonOf(err) != wire.Reason_REASON_SET_ASIDE {
			t.Errorf("chosen before: %t; the team is told: %v", wasChosen, err)
		}
	}
}
