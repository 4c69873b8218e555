package consensus

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/proto"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The simple version takes CometBFT's steps after every block.
func TestTheTurnsFollowFromTheHeightsOfTheReplacements(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	member := func(id int) *wire.Member {
		return &wire.Member{Id: uint32(id), Card: &wire.Card{VoteKey: identity.NewKey().VoteKey()[32:]}}
	}
	for _, size := range []int{1, 4, 7, 12, 22} {
		roster := new(wire.Roster)
		for id := range size {
			roster.Members = append(roster.Members, member(id))
		}
		next := votersOf(roster.Members).CopyIncrementProposerPriority(1)
		for height := uint64(1); height < 600; height++ {
			if random.IntN(40) == 0 || height/3 == 100 {
				before, leaving := proto.CloneOf(roster), random.IntN(size)
				roster.Retired, roster.RetiredHeights = append(roster.Retired, roster.Members[leaving]), append(roster.RetiredHeights, height)
				roster.Members = append(slices.Delete(roster.Members, leaving, leaving+1), member(size+len(before.Retired)))
				lt.Must(0, next.UpdateWithChangeSet(lt.Must(types.PB2TM.ValidatorUpdates(updates(before.Members, roster.Members)))))
			}
			next.IncrementProposerPriority(1)
			// CometBFT takes several steps at once when it loads the voters of a height, or skips rounds.
			stepped := next.Copy()
			passTurns(stepped, 9)
			if !reflect.DeepEqual(lt.Must(stepped.ToProto()), lt.Must(next.CopyIncrementProposerPriority(9).ToProto())) {
				t.Fatalf("after block %d, nine steps at once give other turns than one at a time", height)
			}
			if got := lt.Must(votersAt(roster, 1, height+Lag)); !reflect.DeepEqual(lt.Must(got.ToProto()), lt.Must(next.ToProto())) {
				t.Fatalf("after block %d, with replacements at %v, it has %v and not %v", height, roster.RetiredHeights, got, next)
			}
		}
		lt.Must(votersAt(roster, 1, 1<<60)) // which must not take a step for each height
	}
}

func TestTheTurnsAndTheVotersFollowFromTheHeightsOfAdditionsAndRemovals(t *testing.T) {
	random, roster := rand.New(rand.NewPCG(3, 4)), new(wire.Roster)
	add := func(height uint64) {
		roster.Members = append(roster.Members, &wire.Member{Id: uint32(len(roster.JoinedHeights)), Card: &wire.Card{VoteKey: identity.NewKey().VoteKey()[32:]}})
		roster.JoinedHeights = append(roster.JoinedHeights, height)
	}
	for range 4 {
		add(0)
	}
	next := votersOf(roster.Members).CopyIncrementProposerPriority(1)
	voters := map[int64]int{1: 4, 2: 4}
	for height := uint64(1); height < 1500; height++ {
		before := slices.Clone(roster.Members)
		if random.IntN(60) == 0 {
			for size := []int{4, 5, 7, 12, 22}[random.IntN(5)]; len(roster.Members) != size; {
				if leaving := random.IntN(len(roster.Members)); len(roster.Members) > size {
					roster.Retired, roster.RetiredHeights = append(roster.Retired, roster.Members[leaving]), append(roster.RetiredHeights, height)
					roster.Members = slices.Delete(roster.Members, leaving, leaving+1)
				} else {
					add(height)
				}
			}
		}
		lt.Must(0, next.UpdateWithChangeSet(lt.Must(types.PB2TM.ValidatorUpdates(updates(before, roster.Members)))))
		next.IncrementProposerPriority(1)
		voters[int64(height)+Lag] = next.Size()
		if got := lt.Must(votersAt(roster, 1, height+Lag)); !reflect.DeepEqual(lt.Must(got.ToProto()), lt.Must(next.ToProto())) {
			t.Fatalf("after block %d it has %v and not %v", height, got, next)
		}
		// A member that starts again loads the voters of a height in one go, and one in a later round counts from those.
		stepped := next.Copy()
		passTurns(stepped, 9)
		if !reflect.DeepEqual(lt.Must(stepped.ToProto()), lt.Must(next.CopyIncrementProposerPriority(9).ToProto())) {
			t.Fatalf("after block %d, nine steps at once give other turns than one at a time", height)
		}
	}
	lt.Must(votersAt(roster, 1, 1<<60))
	a := &app{machine: fixedRoster{roster: roster}}
	for height, want := range voters {
		if got := a.votersAt(height); got != want {
			t.Errorf("%d vote at height %d, and not %d", want, height, got)
		}
	}
}

type fixedRoster struct {
	Machine
	roster *wire.Roster
}

func (m fixedRoster) Roster() *wire.Roster { return m.roster }
