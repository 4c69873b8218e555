package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/member/consensus"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// A member asks its peers how they stand every surveyEvery, but only while no quorum confirms its reads. It tries a read every confirmEvery.
	surveyEvery  = 500 * time.Millisecond
	confirmEvery = 5 * time.Second
	// surveyTimeout is how long a peer has to answer. It decides only what operators are told, and never who may vote.
	surveyTimeout = 3 * time.Second

	seeTheGuide = `see "After a disaster" in the operations guide`
)

// Standing returns what this member tells its peers of itself.
func (r *Recovery) Standing() *wire.Standing {
	s := &wire.Standing{
		Head: r.Replica.Head(), Recoveries: r.Replica.Generation(),
		Intact: r.Intact(), Ticket: r.Ticket.number(), Problem: r.Problem(),
		Decided: max(r.proved(), r.remindedOf(), r.Signer.Witnessed()),
	}
	// A signature lapses once this member has a newer block, which that plan would give up.
	if plan, signature := r.Ticket.signed(); proto.Equal(plan.GetBase(), s.Head) {
		s.Plan, s.Signature = plan, signature
	}
	return s
}

// A survey is how the members stand, by their own word.
type survey struct {
	roster    *wire.Roster
	former    *wire.Roster // those before a handover, if they must still decide the next block; or nil
	own       *wire.Standing
	standings map[uint32]*wire.Standing // of those who answered, and of this member if it is on the roster
	strangers int                       // how many do not know this member, and say that the ledger needs its operators
}

func (r *Recovery) survey(ctx context.Context, roster *wire.Roster) *survey {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	var (
		s      = &survey{roster: roster, standings: map[uint32]*wire.Standing{}}
		mu     sync.Mutex
		asking sync.WaitGroup
	)
	asked := roster
	if own := r.Replica.Roster(); own.Epoch == roster.Epoch {
		deciders := consensus.VotersAt(own, r.Replica.Generation().BaseHeight(), r.Replica.Head().Height+1)
		if !slices.Equal(deciders, own.Members) {
			s.former, asked = &wire.Roster{Members: deciders}, &wire.Roster{Members: slices.Concat(deciders, roster.Members)}
		}
	}
	for _, source := range r.Peers.Sources(asked) {
		asking.Go(func() {
			standing, err := source.GetStanding(ctx, new(wire.Empty))
			mu.Lock()
			defer mu.Unlock()
			switch {
			case err != nil:
			case standing.Head != nil && len(standing.Ticket) == ticketBytes:
				s.standings[source.ID] = standing
			case standing.Problem != "":
				s.strangers++
			}
		})
	}
	asking.Wait()
	s.own = r.Standing()
	if self := identity.MemberByKey(asked, r.Replica.Key.Public()); self != nil {
		s.standings[self.Id] = s.own
	}
	return s
}

// names lists the members whose standing passes a test. That of one who did not answer is nil.
func (s *survey) names(test func(*wire.Standing) bool) (names []string) {
	for _, member := range s.roster.Members {
		if test(s.standings[member.Id]) {
			names = append(names, member.Card.Name)
		}
	}
	return names
}

func (s *survey) quorum() int { return identity.Quorum(len(s.roster.Members)) }

// canVote reports whether a member may vote in this member's generation.
func (s *survey) canVote(other *wire.Standing) bool {
	return other.GetIntact() && checkpoint.Generation(other.Recoveries).Is(s.own.Recoveries) && !s.isSilenced(other)
}

// isSilenced reports whether a member on an intact folder knows of a block that nobody in reach holds, and so signs nothing.
func (s *survey) isSilenced(other *wire.Standing) bool {
	for _, holder := range s.standings {
		if holder.GetHead().GetHeight() >= other.GetDecided() {
			return false
		}
	}
	return other.GetIntact()
}

// isGoingOver reports whether a member is at the base of this member's generation, and will vote in it as soon as it has heard of it.
func (s *survey) isGoingOver(other *wire.Standing) bool {
	plan := checkpoint.Generation(s.own.Recoveries).Plan()
	return len(other.GetRecoveries()) < len(s.own.Recoveries) && proto.Equal(other.GetHead(), plan.GetBase()) && hasTicket(plan, other.GetTicket())
}

// cameToNothing reports whether this member's generation has no block and no quorum, while some honest member has gone beyond its base in the one before.
func (s *survey) cameToNothing() bool {
	own := checkpoint.Generation(s.own.Recoveries)
	if len(own) == 0 || s.own.Head.Height > own.BaseHeight() {
		return false
	}
	stayed := s.names(func(other *wire.Standing) bool {
		return other.GetHead().GetHeight() > own.BaseHeight() && own[:len(own)-1].Is(other.Recoveries)
	})
	return len(stayed) > identity.Faulty(len(s.roster.Members)) && len(s.names(s.willVote)) < s.quorum()
}

func (s *survey) willVote(other *wire.Standing) bool { return s.canVote(other) || s.isGoingOver(other) }

// bottleneck returns the survey as it is of the members whom the ledger waits for. Just after a handover it needs
// a quorum of the former ones for one more block, and then a quorum of the present ones. Count who can vote only on this.
func (s *survey) bottleneck() *survey {
	ahead := s.names(func(other *wire.Standing) bool { return other.GetHead().GetHeight() > s.own.Head.Height })
	if s.former == nil || len(ahead) > identity.Faulty(len(s.roster.Members)) {
		return s
	}
	former := &survey{roster: s.former, own: s.own, standings: s.standings, strangers: s.strangers}
	if len(former.names(former.canVote)) < former.quorum() {
		return former
	}
	return s
}

// problem says why the ledger needs its operators, or is empty. Members that are merely down are not its business.
func (s *survey) problem() string {
	s = s.bottleneck()
	var (
		voters  = s.names(s.willVote)
		waiting = s.names(func(other *wire.Standing) bool { return other != nil && !s.willVote(other) && !s.isSilenced(other) })
		silent  = s.names(func(other *wire.Standing) bool { return !s.willVote(other) && s.isSilenced(other) })
		away    = s.names(func(other *wire.Standing) bool { return other == nil })
		begun   = s.names(func(other *wire.Standing) bool {
			return other.GetHead().GetHeight() > 0 || len(other.GetRecoveries()) > 0
		})
		recovered = s.names(func(other *wire.Standing) bool {
			return other.GetIntact() && len(other.Recoveries) > len(s.own.Recoveries)
		})
	)
	switch {
	case s.strangers > identity.Faulty(len(s.roster.Members)):
		return `the ledger needs its operators, and the members in reach do not know this one, so their data folders may be from before it came. ` +
			`Start the member with the newest folder; "tallyboard doctor" says what the others wait for, and whether to run "tallyboard member recover"; ` + seeTheGuide
	case len(voters) >= s.quorum() || len(recovered) >= s.quorum():
		return ""
	case len(silent) > 0 && len(voters)+len(away) < s.quorum():
		return fmt.Sprintf(`the ledger has stopped: %s may not vote below a block that was decided, and that no member in reach holds, as happens when disks go back to snapshots. `+
			`Start every member, and if none has that block, run "tallyboard member recover"; %s`, list(silent), seeTheGuide)
	case len(waiting) == 0:
		return ""
	case len(begun) == 0:
		return fmt.Sprintf(`no member in reach holds a ledger. If the consortium has not been founded, stop %s and run "tallyboard member found" at each. `+
			`If it has, the ledger has stopped: start a member that has a copy, and run "tallyboard member recover"; %s`, list(waiting), seeTheGuide)
	case len(voters)+len(away) < s.quorum():
		return fmt.Sprintf(`the ledger has stopped: %s may not vote after starting on empty or copied data folders, which leaves fewer than the %d that it takes. `+
			`Start every member, and run "tallyboard member recover"; %s`, list(waiting), s.quorum(), seeTheGuide)
	default:
		return fmt.Sprintf(`the ledger waits: %s may not vote after starting on an empty or copied data folder, until %d others do. `+
			`Start %s, or if that cannot be done, run "tallyboard member recover"; %s`, list(waiting), s.quorum(), list(away), seeTheGuide)
	}
}

func list(names []string) string { return strings.Join(names, ", ") }

// Problem says why the ledger needs its operators, and what they should run. It is empty if this member knows of no reason.
func (r *Recovery) Problem() string {
	if r.isForked() {
		return r.forkProblem()
	}
	if problem, _ := r.problem.Load().(string); problem != "" {
		return problem
	}
	if differing := r.differing(); len(differing) > r.faulty() {
		return differentHistories(differing)
	}
	return ""
}

// Explain puts the [Recovery.Problem], if there is one, in the place of the error of a member that cannot answer.
func (r *Recovery) Explain(err error) error {
	if err == nil {
		return nil
	}
	if problem := r.Problem(); problem != "" {
		return errors.New(problem)
	}
	return err
}

func (r *Recovery) differing() []string {
	return lists.Map(r.Replica.Differing(), func(member *wire.Member) string { return member.Card.Name })
}

func differentHistories(others []string) string {
	return fmt.Sprintf("the members hold different histories: this one's is not that of %s. Keep every data folder; %s", list(others), seeTheGuide)
}

// Watch finds out why the ledger stands still whenever it does, and goes over to a new generation once operators have signed one.
func (r *Recovery) Watch(ctx context.Context) {
	var (
		confirmed time.Time
		differed  []string
	)
	for wait.For(ctx, surveyEvery+50*consensus.Crowding(len(r.roster().Members))) {
		differing := r.differing()
		if len(differing) > 0 && !slices.Equal(differing, differed) {
			r.Log.Error(differentHistories(differing))
			confirmed = time.Time{}
		}
		differed = differing
		if time.Since(confirmed) < confirmEvery {
			continue
		}
		if r.Intact() && r.Replica.AwaitReadIndex(ctx) == nil {
			confirmed = time.Now()
			r.problem.Store("")
			continue
		}
		if err := r.review(ctx, r.survey(ctx, r.roster())); err != nil && ctx.Err() == nil {
			r.Fail(err)
		}
	}
}

// review acts on a survey.
func (r *Recovery) review(ctx context.Context, s *survey) error {
	if recovery := r.signedRecovery(s); recovery != nil {
		return r.beginGeneration(append(slices.Clone(r.Replica.Generation()), recovery))
	}
	if gone := s.names(r.isLeftBehindBy); len(gone) > r.faulty() {
		return fmt.Errorf("the members hold different histories: %s are in a newer generation, whose operators gave up blocks that this member holds. "+
			"Its data folder, at height %d, is kept as it is: move that aside, and start this member on an empty one; %s", list(gone), s.own.Head.Height, seeTheGuide)
	}
	if s.cameToNothing() {
		if err := r.goBack(ctx); err != nil {
			return err
		}
	}
	problem, ahead := s.problem(), r.askThoseAhead(ctx, s)
	if slices.ContainsFunc(ahead, r.mayEnter) {
		problem = "" // the operators have done their part
	}
	if before := r.problem.Swap(problem); problem != "" && before != problem && ctx.Err() == nil {
		r.Log.Error(problem)
	}
	return r.followNewer(ctx, ahead)
}

// askThoseAhead returns the answers of the peers that say that they are in a generation which this member can follow.
func (r *Recovery) askThoseAhead(ctx context.Context, s *survey) (answers []*wire.LastVotes) {
	for _, source := range r.Peers.Sources(s.roster) {
		if other := s.standings[source.ID]; !r.canFollow(other.GetRecoveries(), other.GetHead().GetHeight()) {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, surveyTimeout)
		answer, err := source.GetLastVotes(asking, new(wire.Empty))
		cancel()
		if err == nil {
			answers = append(answers, answer)
		}
	}
	return answers
}
