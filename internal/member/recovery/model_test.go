package recovery

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

// This is a model of the design, and runs none of the code. It tries every order of votes, lost disks, joins and one recovery.
// f members lie: they vote for everything, sign every plan, and claim to be intact. Any message may be late for ever.
//
// It takes Tendermint as given: a height has one block if no honest member votes there after forgetting a vote of its own.
// A backup is an empty folder that has fetched some blocks, and a plan may be signed at any time, needed or not.

type model struct {
	members int
	heights int8 // the most blocks in a history
	losses  int8 // the most lost disks in a run
	flaw    flaw
}

// A flaw takes one rule out, to show that the model can tell.
type flaw string

const (
	timeoutEndsWait   flaw = "a timeout ends the wait"
	anyBlockJoins     flaw = "any new block lets a member join"
	votesAtNonce      flaw = "a member votes at the height of its nonce"
	joinerEndorses    flaw = "a member signs checkpoints before it has joined"
	ticketIsCopied    flaw = "a ticket outlasts a lost disk"
	signatureOutlasts flaw = "a signature outlasts a newer block"
)

type modelMember struct {
	Generation, Head int8
	Lost             bool // its folder is not intact
	Proposed         bool // its nonce is in the block of this round
	JoinedAt         int8 // the height of the block that holds its nonce
	LastVote         int8
	InPlan           bool // by its present ticket

	// What it has done in each generation, whatever its disk says.
	Forgot, Endorsed [2]int8
	VotedInRound     [2]bool
}

// rank differs for any two members that differ.
func (x modelMember) rank() (rank int) {
	for _, number := range [...]int8{x.Generation, x.Head, x.JoinedAt, x.LastVote, x.Forgot[0], x.Forgot[1], x.Endorsed[0], x.Endorsed[1]} {
		rank = rank<<3 + int(number)
	}
	for _, flag := range [...]bool{x.Lost, x.Proposed, x.InPlan, x.VotedInRound[0], x.VotedInRound[1]} {
		rank *= 2
		if flag {
			rank++
		}
	}
	return rank
}

type modelState struct {
	honest  [5]modelMember
	decided [2]int8
	losses  int8

	planned bool
	base    int8
	// When the plan was made, an attendee had forgotten a later block, or the plan put nothing at risk though such a block was saved.
	forgotten, misleading bool
}

func (m model) faulty() int { return identity.Faulty(m.members) }

// isQuorum reports whether the honest members that pass a test make a quorum with the liars.
func (m model) isQuorum(s *modelState, test func(modelMember) bool) bool {
	count := m.faulty()
	for _, member := range m.honest(s) {
		if test(member) {
			count++
		}
	}
	return count >= identity.Quorum(m.members)
}

func (m model) honest(s *modelState) []modelMember { return s.honest[:m.members-m.faulty()] }

// isSaved reports whether a quorum has signed a generation's block after the base.
func (m model) isSaved(s *modelState, generation int) bool {
	return m.isQuorum(s, func(x modelMember) bool { return x.Endorsed[generation] > s.base })
}

// broken names a promise that a state breaks, if any.
func (m model) broken(s *modelState) string {
	recovered := s.planned && m.isSaved(s, 1)
	switch {
	case slices.ContainsFunc(m.honest(s), func(x modelMember) bool { return x.LastVote > 0 && x.LastVote <= x.Forgot[x.Generation] }):
		return "a member has voted where it had forgotten a vote"
	case recovered && m.isQuorum(s, func(x modelMember) bool { return x.Generation == 0 && !x.Lost }):
		return "two generations go on"
	case recovered && m.isSaved(s, 0) && !s.forgotten:
		return "a block that was saved after the plan is lost"
	case s.misleading:
		return "a plan gives up a saved block, and puts nothing at risk"
	}
	return ""
}

// memberSteps gives each state that one member's next step can lead to.
func (m model) memberSteps(s modelState, i int, reach func(modelState)) {
	was := s.honest[i]
	g := was.Generation
	step := func(enabled bool, take func(*modelState, *modelMember)) {
		if next := s; enabled {
			take(&next, &next.honest[i])
			reach(next)
		}
	}
	mayVote := was.Head < m.heights && (!was.Lost || (was.JoinedAt > 0 && m.flaw == votesAtNonce))
	step(mayVote, func(_ *modelState, x *modelMember) {
		x.LastVote, x.VotedInRound[g] = x.Head+1, x.VotedInRound[g] || x.Head == s.decided[g]
	})
	step(was.Head < s.decided[g], func(_ *modelState, x *modelMember) {
		x.Head++
		if x.Head == x.JoinedAt {
			x.Lost, x.JoinedAt = false, 0
		}
		if !x.Lost || m.flaw == joinerEndorses {
			x.Endorsed[g] = max(x.Endorsed[g], x.Head)
		}
	})
	step(s.losses < m.losses, func(next *modelState, x *modelMember) {
		next.losses++
		x.Forgot[g] = max(x.Forgot[g], x.LastVote)
		*x = modelMember{Lost: true, InPlan: x.InPlan && m.flaw == ticketIsCopied, Forgot: x.Forgot, Endorsed: x.Endorsed, VotedInRound: x.VotedInRound}
	})
	step(was.Lost && m.flaw == timeoutEndsWait, func(_ *modelState, x *modelMember) { x.Lost = false })
	step(s.planned && g == 0 && (was.Head <= s.base || m.flaw == signatureOutlasts), func(_ *modelState, x *modelMember) {
		x.Forgot[0] = max(x.Forgot[0], x.LastVote)
		x.Generation, x.Head, x.Lost, x.Proposed, x.JoinedAt, x.LastVote = 1, s.base, !x.InPlan, false, 0, 0
	})
}

// roundSteps ends a generation's round, with or without a decision. The next one's block holds every nonce so far.
func (m model) roundSteps(s modelState, g int8, reach func(modelState)) {
	for _, decides := range []bool{false, true} {
		next := s
		if decides && !m.isQuorum(&s, func(x modelMember) bool { return x.VotedInRound[g] }) {
			return
		}
		if decides {
			next.decided[g]++
		}
		for i := range m.honest(&next) {
			x := &next.honest[i]
			x.VotedInRound[g] = false
			if x.Generation != g || !x.Lost || x.JoinedAt > 0 {
				continue
			}
			if decides && (x.Proposed || m.flaw == anyBlockJoins) {
				x.JoinedAt = next.decided[g]
			}
			x.Proposed = x.JoinedAt == 0
		}
		reach(next)
	}
}

// planSteps has any quorum that holds one ledger sign a plan.
func (m model) planSteps(s modelState, reach func(modelState)) {
	for base := range s.decided[0] + 1 {
		for heard := range 1 << len(m.honest(&s)) {
			next, intact := s, m.faulty()
			for i, x := range m.honest(&s) {
				next.honest[i].InPlan = heard>>i&1 == 1 && x.Head == base
				if next.honest[i].InPlan && !x.Lost {
					intact++
				}
			}
			next.planned, next.base, next.decided[1] = true, base, base
			next.misleading = intact > 2*m.faulty() && m.isSaved(&next, 0)
			next.forgotten = slices.ContainsFunc(m.honest(&next), func(x modelMember) bool { return x.InPlan && x.Endorsed[0] > base })
			if m.isQuorum(&next, func(x modelMember) bool { return x.InPlan }) {
				reach(next)
			}
		}
	}
}

// dropSpent clears what no later step can read, which leaves far fewer states.
func (m model) dropSpent(s *modelState) {
	if s.losses < m.losses {
		return
	}
	for i := range m.honest(s) {
		x := &s.honest[i]
		if x.Generation == 1 {
			x.Forgot[0], x.InPlan = 0, false
		}
		if x.LastVote > x.Forgot[x.Generation] {
			x.LastVote = 0
		}
	}
}

// explore returns the first broken promise, and how many states it has seen. States that differ only in the members' order are one.
func (m model) explore() (broken string, states int) {
	seen, queue := map[modelState]bool{}, []modelState{{}}
	reach := func(s modelState) {
		m.dropSpent(&s)
		slices.SortFunc(m.honest(&s), func(a, b modelMember) int { return a.rank() - b.rank() })
		if !seen[s] {
			seen[s], queue = true, append(queue, s)
		}
	}
	for ; len(queue) > 0 && broken == ""; queue = queue[1:] {
		s := queue[0]
		broken = m.broken(&s)
		for i := range m.honest(&s) {
			if i == 0 || s.honest[i] != s.honest[i-1] {
				m.memberSteps(s, i, reach)
			}
		}
		m.roundSteps(s, 0, reach)
		if s.planned {
			m.roundSteps(s, 1, reach)
		} else {
			m.planSteps(s, reach)
		}
	}
	return broken, len(seen)
}

func TestTheModelKeepsItsPromisesInEveryOrder(t *testing.T) {
	for _, m := range []model{{members: 4, heights: 2, losses: 2}, {members: 4, heights: 1, losses: 3}, {members: 7, heights: 1, losses: 1}} {
		t.Run(fmt.Sprint(m.members), func(t *testing.T) {
			t.Parallel()
			broken, states := m.explore()
			t.Logf("%d states", states)
			if broken != "" {
				t.Error(broken)
			}
		})
	}
}

func TestTheModelNeedsEachRule(t *testing.T) {
	t.Parallel()
	for _, members := range []int{4, 7} {
		for _, flaw := range []flaw{timeoutEndsWait, anyBlockJoins, votesAtNonce, joinerEndorses, ticketIsCopied, signatureOutlasts} {
			broken, _ := model{members: members, heights: 1, losses: 1, flaw: flaw}.explore()
			t.Logf("of %d, if %s: %s", members, flaw, broken)
			if broken == "" {
				t.Fail()
			}
		}
	}
}
