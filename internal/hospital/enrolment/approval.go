package enrolment

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The ledger holds a team against a hospital's list only as that team joins.
// So until its first report in a challenge, the hospital itself looks for teams that joined before its list was there.
// From then on it reports for every team, or the difference between two teams' scores would expose it.

// talliesAtOnce is how many tallies are asked for together, in the search for teams that have joined.
const talliesAtOnce = 16

var (
	errApprovalNeedsTest = errors.New("require_approval = true needs a test set, since the ledger keeps the list of teams with that; add records, or take the line out")
	errApprovalUnposted  = errors.New(`the ledger does not have this hospital's list of approved teams yet; run "tallyboard hospital enrol"`)
)

// joinings are the teams that have joined challenges. The ledger keeps no such list, so it is made from the tallies.
type joinings struct {
	upTo   uint64              // the last tally that has been read
	teams  map[string][]string // by test panel, as policies list them
	listed sync.Map            // by name, what [ledger.ListedAs] gives, which never changes
}

// checkApproval says why a test set or a final's must not be enrolled or reported on, if the hospital requires its approval of teams.
func (r *registrar) checkApproval(ctx context.Context, st *standing, all []*standing, hurry bool) error {
	test := new(standing)
	for _, other := range all {
		if other.Panel == form.TestPanel(st.Challenge) {
			test = other
		}
	}
	policy, isPosted := test.consent.GetPolicy(), test.consent.GetPolicy().GetRequiresApproval()
	if !isPosted || test.LiftsApproval {
		delete(r.approvalHolds, st.Challenge) // any team can join meanwhile
	}
	checked, holds := r.approvalHolds[st.Challenge]
	switch {
	case st.hasReported(all) || (!isPosted && !st.NeedsApproval) || (isPosted && holds && checked == test.consent.Revision):
		return nil
	case isPosted:
	case test.Path == "":
		return errApprovalNeedsTest
	case st.enrolment != nil && !r.onCommand: // a command judges the list that it would post
		return errApprovalUnposted
	default:
		policy = test.Policy
	}
	// The ledger keeps the hospital out of every score for a team that it has noted as unapproved.
	unlisted := func() []string {
		return slices.DeleteFunc(slices.Clone(r.joined.teams[test.Panel]), func(team string) bool {
			return slices.Contains(policy.GetTeams(), team) || slices.Contains(test.duty.GetUnapproved(), team)
		})
	}
	if st.open && len(unlisted()) == 0 {
		if hurry {
			return errStillReading
		}
		if err := r.readJoinings(ctx); err != nil {
			return fmt.Errorf("finding which teams have joined: %w", err)
		}
	}
	if teams := unlisted(); len(teams) > 0 {
		return fmt.Errorf("these teams have joined %s, and are not on this hospital's list: %s; their scores would cover its records, so stay out, "+
			`or add them to approved_teams and run "tallyboard hospital enrol"`, st.Challenge, strings.Join(teams, ", "))
	}
	if isPosted && !test.LiftsApproval {
		r.approvalHolds[st.Challenge] = test.consent.Revision
	}
	return nil
}

// recheckApproval is [registrar.checkApproval] for a set that is about to be enrolled. The challenge may have opened since the survey, and teams may have joined.
func (r *registrar) recheckApproval(ctx context.Context, st *standing, all []*standing) error {
	if !st.NeedsApproval || st.enrolment != nil {
		return nil
	}
	view, err := r.site.Read(ctx, &wire.Query{About: &wire.Query_Challenge{Challenge: st.Challenge}})
	if err != nil {
		return err
	}
	challenge, err := view.Challenge(st.Challenge)
	if err != nil {
		return err
	}
	now := *st
	now.open = challenge.Open
	return r.checkApproval(ctx, &now, all, false)
}

// hasReported reports whether the survey found a report of the hospital's on the challenge's test set or its final's.
func (st *standing) hasReported(all []*standing) bool {
	return slices.ContainsFunc(all, func(other *standing) bool { return showsReport(other.duty, st.Challenge) })
}

func showsReport(duty *wire.Duty, challenge string) bool {
	return duty.GetDelivered() > 0 && (duty.Panel == form.TestPanel(challenge) || duty.Panel == form.FinalPanel(challenge))
}

// readJoinings reads the tallies that it has not read yet. A board would not do: it lacks those that are pending, or were set aside.
func (r *registrar) readJoinings(ctx context.Context) error {
	view, err := r.site.Read(ctx, &wire.Query{About: &wire.Query_Consortium{Consortium: new(wire.Empty)}})
	if err != nil {
		return err
	}
	agenda, err := view.Agenda()
	if err != nil {
		return err
	}
	for r.joined.upTo < agenda.Tallies {
		tallies := make([]*wire.Tally, min(agenda.Tallies-r.joined.upTo, talliesAtOnce))
		listed := make([]string, len(tallies))
		if err := wait.Each(tallies, talliesAtOnce, func(i int, _ *wire.Tally) error {
			number := r.joined.upTo + 1 + uint64(i)
			view, err := r.site.Read(ctx, &wire.Query{About: &wire.Query_Tally{Tally: number}})
			if err == nil {
				tallies[i], err = view.Tally(number)
			}
			if err == nil {
				listed[i], err = r.listedAs(ctx, tallies[i].Team)
			}
			return err
		}); err != nil {
			return err
		}
		for i, t := range tallies {
			if t.Panel == form.TestPanel(form.ChallengeOf(t.Panel)) && !slices.Contains(r.joined.teams[t.Panel], listed[i]) {
				r.joined.teams[t.Panel] = append(r.joined.teams[t.Panel], listed[i])
			}
		}
		r.joined.upTo += uint64(len(tallies))
	}
	return nil
}

func (r *registrar) listedAs(ctx context.Context, name string) (string, error) {
	if listed, known := r.joined.listed.Load(name); known {
		return listed.(string), nil
	}
	view, err := r.site.Read(ctx, &wire.Query{About: &wire.Query_TeamName{TeamName: name}})
	if err != nil {
		return "", err
	}
	team, err := view.TeamNamed(name)
	if err != nil {
		return "", err
	}
	r.joined.listed.Store(name, ledger.ListedAs(team))
	return ledger.ListedAs(team), nil
}
