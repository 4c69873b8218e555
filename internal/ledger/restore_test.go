package ledger_test

import (
	"slices"
	"testing"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestOnlyAPlanMakesARestore(t *testing.T) {
	c := lt.New(4)
	c.Pass(lt.ChallengeMotion(c.Spec("sepsis")))
	plan := &wire.RecoveryPlan{Base: c.At, Challenges: 1}
	c.Pass(lt.ChallengeMotion(c.Spec("later")))
	c.Block(lt.Each(c.Everyone(), func(id uint32) []byte {
		return c.Entry(lt.MemberName(id), &wire.Entry{Step: &wire.Entry_NoteRestore{NoteRestore: &wire.RestoreNote{Height: 1}}})
	})...)
	if got := lt.Must(c.View().Restore(nil)); got != nil {
		t.Errorf("members' notes made the restore %v", got)
	}
	if got := lt.Must(c.View().Restore(plan)); got.Height != plan.Base.Height || !slices.Equal(got.Challenges, []string{"sepsis"}) {
		t.Errorf("the restore is %v", got)
	}
	if lt.Must(c.View().Restore(&wire.RecoveryPlan{Base: new(wire.Checkpoint)})) == nil {
		t.Error("a recovery from empty folders is no restore")
	}
}

func TestARecoverySumsNoExactCountsFromBeforeIt(t *testing.T) {
	c := lt.New(4)
	c.Launch(c.Spec("sepsis"), slices.Repeat([]uint64{10}, 6), "ada")
	c.Save("ada", "sepsis", "a model")
	vouches := c.Vouches(c.Quorum(), &wire.Vouch{Reports: []*wire.ReportRef{{Tally: 1, Hash: wire.Hash(nil)}}})
	c.Accept(vouches...)
	c.RecoveredAt = c.At.Height + 1
	c.Block(vouches...)
	if len(lt.Must(c.View().Progress(1)).Candidates) > 0 {
		t.Error("a report from before the recovery still counts")
	}
}
