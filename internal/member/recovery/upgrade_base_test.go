package recovery

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// stoppedAt takes a word for each member: its height, and then c for a copy or w for a witness that recalls the next block. One that is away has a dash.
func stoppedAt(folders ...string) *survey {
	s := &survey{roster: new(wire.Roster), standings: map[uint32]*wire.Standing{}}
	for id, folder := range folders {
		s.roster.Members = append(s.roster.Members, &wire.Member{Id: uint32(id), Card: &wire.Card{Name: fmt.Sprint("m", id)}})
		head := new(wire.Checkpoint)
		if _, err := fmt.Sscanf(folder, "%d", &head.Height); err != nil {
			continue
		}
		standing := &wire.Standing{Head: head, Intact: !strings.ContainsAny(folder, "cw"), Ticket: make([]byte, ticketBytes)}
		if strings.Contains(folder, "w") {
			standing.Decided = head.Height + 1
		}
		s.standings[uint32(id)] = standing
	}
	return s
}

func TestMembersTakeABaseByThemselvesOnlyIfItLosesNothing(t *testing.T) {
	for folders, want := range map[string]string{
		"7 7 7 -": "block 7", "8 7 7 7": "block 7", "8 8 7 7": "block 8", "8 8 2 -": "block 8", "7 7 0c 2": "block 7", "8 8c 7 7": "block 8",
		"7 7 - -": "install it and start m2, m3", "8 7 7 -": "Start m3", "7 7 7c -": "Start m3", "7 7 7c 7c": "member recover",
		"8 7 7 0c": "earlier program", "9 7 7 7": "earlier program", "7 7 7w 8": "earlier program",
	} {
		holder, err := stoppedAt(strings.Fields(folders)...).safeBase(false)
		if got := fmt.Sprint("block ", holder.GetHead().GetHeight(), " ", err); !strings.Contains(got, want) {
			t.Errorf("with the folders %s, they come to %s", folders, got)
		}
	}
	if _, err := stoppedAt("7", "7", "7", "-").safeBase(true); err == nil {
		t.Error("they go on without a member, though newcomers may have confirmed a block with it")
	}
}

// A block is decided only once a quorum has run the one before, and confirmed only once a quorum has run it.
func TestWhereverAKillLeavesTheMembersTheyFindOneBaseThatKeepsEveryConfirmedBlock(t *testing.T) {
	random := rand.New(rand.NewPCG(70, 1))
	for range 2000 {
		n := 1 + random.IntN(13)
		quorum, top := identity.Quorum(n), 1+random.IntN(n)
		folders, confirmed := make([]string, n), uint64(99)
		if top >= quorum {
			confirmed = 100
		}
		for place, id := range random.Perm(n) {
			switch {
			case place < top:
				folders[id] = "100"
			case place < quorum:
				folders[id] = "99"
			default:
				folders[id] = fmt.Sprint(97 + random.IntN(3))
			}
		}
		base := lt.Must(stoppedAt(folders...).safeBase(false)).Head.Height
		if base < confirmed {
			t.Fatalf("from %v they go on at %d", folders, base)
		}
		for _, id := range random.Perm(n) {
			folders[id] = "-"
			if holder, err := stoppedAt(folders...).safeBase(false); err == nil && holder.Head.Height != base {
				t.Fatalf("one that hears only %v goes on at %d, and the others at %d", folders, holder.Head.Height, base)
			}
		}
	}
}

func TestOperatorsGiveUpNoConfirmedBlockInAnUpgradeUnlessTheyAreTold(t *testing.T) {
	for folders, want := range map[string]string{
		"7c 7c 7c 7c": "7 of 7", "8c 7c 7c 7c": "7 of 7", "8c 8c 3c -": "8 of 8", "7w 7w 7c 7c": "7 of 8",
		"8 7 7 -": "--without m0", "9c 7c 7c 7c": "--without m0", "5c 6c 7c 8c": "too few members hold the same", "7c 7c - -": "takes a quorum",
	} {
		plan, decided, err := stoppedAt(strings.Fields(folders)...).operatorsPlan()
		if got := fmt.Sprint(plan.GetBase().GetHeight(), " of ", decided, " ", err); !strings.Contains(got, want) {
			t.Errorf("with the folders %s, the plan is %s", folders, got)
		}
		if checkpoint.NeededNoOperator(plan) {
			t.Errorf("with the folders %s, hospitals would take the plan for one of intact folders", folders)
		}
	}
}
