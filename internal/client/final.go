package client

import (
	"context"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Final is where a challenge's final stands.
type Final struct {
	*wire.Final
	Challenge *wire.Challenge
	Panel     *wire.Panel
	Published int                 // how many finalists have their score
	Round     *state.CentredRound // nil if it has none
}

// Final returns a challenge's final.
func (c *Client) Final(ctx context.Context, challenge string) (*Final, error) {
	return lookUp(ctx, c, aboutChallenge(challenge), func(v *ledger.View) (_ *Final, err error) {
		f := new(Final)
		f.Final, err = v.Final(challenge)
		if err != nil {
			return nil, err
		}
		f.Challenge, err = v.Challenge(challenge)
		if err != nil {
			return nil, err
		}
		f.Panel, err = v.Panel(form.PanelOfFinal(f.Challenge.Spec))
		if err != nil {
			return nil, err
		}
		f.Round, err = v.CentredRound(challenge)
		if err != nil {
			return nil, err
		}
		end, err := v.Board(form.FinalPanel(challenge))
		f.Published = int(end.GetRows())
		return f, err
	})
}

// A FinalEntry says which of a team's submissions goes to a challenge's final, and when.
type FinalEntry struct {
	// Counts is the number of that submission. Chosen means that the team has named it, and otherwise it is the latest.
	Counts uint64    `json:"counts"`
	Chosen bool      `json:"chosen"`
	Closes time.Time `json:"closes"`
	// Finalist is as in [ledger.Status].
	Finalist uint64 `json:"finalist,omitempty"`
	// Words says all that to the team, of the submission in question.
	Words string `json:"words"`
}

func finalEntryOf(s *ledger.Status) *FinalEntry {
	entrant, words := state.EntrantOf(s.Team, s.Spec.Name), s.PartInFinal()
	if words == "" {
		return nil
	}
	return &FinalEntry{state.Entered(entrant), entrant.Chosen != 0, time.UnixMilli(s.Spec.ClosesMs).UTC(), s.Finalist, words}
}

// PartInFinal is the words of [Status.Final], or "".
func (s *Status) PartInFinal() string {
	if s.Final == nil {
		return ""
	}
	return s.Final.Words
}

// Shortlist starts the final of a closed challenge that the client's key organises, for these teams. It cannot be undone.
func (c *Client) Shortlist(ctx context.Context, challenge string, teams []string) error {
	if err := identity.CheckName(challenge); err != nil {
		return err
	}
	entry := &wire.Entry{Step: &wire.Entry_Shortlist{Shortlist: &wire.Shortlist{Challenge: challenge, Teams: teams}}}
	return c.enact(ctx, entry, aboutChallenge(challenge), func(v *ledger.View) bool {
		final, _ := v.Final(challenge)
		return len(final.GetTallies()) > 0 && slices.Equal(slices.Sorted(slices.Values(final.Teams)), slices.Sorted(slices.Values(teams)))
	})
}

// Choose sends one of the saved submissions of the client's team to its challenge's final, in place of
// any earlier choice. It returns once a state proof proves that the ledger has the choice.
func (c *Client) Choose(ctx context.Context, submission *Status) error {
	if c.key == nil {
		return errNoKey
	}
	if submission.Rescores != 0 { // as a board shows it
		first, err := c.TallyStatus(ctx, submission.Rescores)
		if err != nil {
			return err
		}
		submission = first
	}
	for waits, isLatest := 0, false; ; waits++ {
		team, err := c.Team(ctx, c.key.Public())
		if err != nil {
			return err
		}
		switch entrant := state.EntrantOf(team, submission.Challenge); {
		case entrant.GetAsked() != 0: // the next block takes it, unless that closes the challenge
			wait.For(ctx, backoff(waits))
		case entrant.GetChosen() != submission.Tally:
			err, isLatest = c.askFor(ctx, submission, entrant.GetRevision()+1), true
		case !isLatest:
			err, isLatest = c.void(ctx, ledger.SubjectOf(&wire.Entry{Step: new(wire.Entry_Choose)})), true // an earlier call's may be on its way
		default:
			return c.stillCounts(ctx, submission)
		}
		if err != nil {
			return err
		}
	}
}

// stillCounts refuses a choice that the ledger holds, and that can no longer give a score. The ledger would refuse it if it were new.
func (c *Client) stillCounts(ctx context.Context, chosen *Status) error {
	admitted, _, err := c.Challenge(ctx, chosen.Challenge)
	if err != nil {
		return err
	}
	if admitted.Withdrawn {
		return wire.Refuse(wire.Reason_REASON_CLOSED, "the members have withdrawn %s, so it has no final", chosen.Challenge)
	}
	status, err := c.TallyStatus(ctx, chosen.Tally)
	if err != nil || status.KeptOut == wire.Grounds_GROUNDS_UNSPECIFIED {
		return err
	}
	return state.WasSetAside(status.Tally, status.KeptOut)
}

func (c *Client) askFor(ctx context.Context, submission *Status, revision uint32) error {
	entry := &wire.Entry{Step: &wire.Entry_Choose{Choose: &wire.Choose{Submission: submission.ID, Revision: revision}}}
	return c.enact(ctx, entry, &wire.Query{About: &wire.Query_Team{Team: c.key.Public()}}, func(v *ledger.View) bool {
		team, _ := v.Team(c.key.Public())
		return state.EntrantOf(team, submission.Challenge).GetRevision() >= revision
	})
}
