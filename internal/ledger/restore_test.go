package ledger_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestANoteOfARestoreMustBeAMembersAndNewAndOfThePast(t *testing.T) {
	c := lt.New(4)
	c.Pass(lt.ChallengeMotion(c.Spec("old")))
	own, reached := c.Present(), &wire.RestoreNote{Height: c.At.Height - 1}
	c.Accept(c.NoteRestore(0, own), c.NoteRestore(1, reached))
	for name, refused := range map[string]struct {
		entry  []byte
		reason wire.Reason
	}{
		"by a stranger":       {c.NoteRestore(9, c.Present()), wire.Reason_REASON_NOT_ALLOWED},
		"empty":               {c.NoteRestore(2, new(wire.RestoreNote)), wire.Reason_REASON_REPLAYED},
		"again":               {c.NoteRestore(0, own), wire.Reason_REASON_REPLAYED},
		"within the last":     {c.NoteRestore(2, reached), wire.Reason_REASON_REPLAYED},
		"of its own block":    {c.NoteRestore(2, &wire.RestoreNote{Height: c.At.Height + 1}), wire.Reason_REASON_CONFLICT},
		"too many challenges": {c.NoteRestore(2, &wire.RestoreNote{Height: c.At.Height, Challenges: 2}), wire.Reason_REASON_CONFLICT},
	} {
		if verdict := c.Clone().Block(refused.entry).Verdicts[0]; wire.ReasonOf(verdict) != refused.reason {
			t.Errorf("%s: %v", name, verdict)
		}
	}
}

// A liar leaves its note behind, and the newcomer lies too.
func TestTheNoteOfAFormerMemberCountsNoLonger(t *testing.T) {
	c := lt.New(4)
	c.Accept(c.NoteRestore(3, c.Present()))
	c.Change(c.Replacement(3, 4))
	c.Accept(c.NoteRestore(4, c.Present()))
	if got := lt.Must(c.View().Restore(nil)); got.Height != 0 {
		t.Errorf("the last restore is %v", got)
	}
}

// The simple version keeps every note, and takes the height that f+1 members reach, and apart from it the challenges.
func TestTheLastRestoreIsWhatTheNotesOfMoreThanFMembersReach(t *testing.T) {
	for _, members := range []int{4, 7} {
		c, random := lt.New(members), rand.New(rand.NewPCG(1, uint64(members)))
		names := []string{"e", "d", "c", "b", "a"}
		for _, name := range names {
			c.Pass(lt.ChallengeMotion(c.Spec(name)))
		}
		for range 10 {
			c, heights, counts := c.Clone(), make([]uint64, members), make([]uint32, members)
			for range 20 {
				id, note := random.IntN(members), &wire.RestoreNote{Height: random.Uint64N(c.At.Height + 1), Challenges: random.Uint32N(6)}
				c.Block(c.NoteRestore(uint32(id), note))
				heights[id], counts[id] = max(heights[id], note.Height), max(counts[id], note.Challenges)
				place := members - 1 - c.Faulty()
				height, count := slices.Sorted(slices.Values(heights))[place], slices.Sorted(slices.Values(counts))[place]
				got := lt.Must(c.View().Restore(nil))
				if got.Height != height || !slices.Equal(got.Challenges, names[:count]) || len(lt.Must(c.View().Restores()).Notes) > members {
					t.Fatalf("after notes up to %v and %v, the last restore is %v", heights, counts, got)
				}
			}
		}
	}
}
