package blobs

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestOnlyFinishedTalliesOfClosedChallengesMoveAndAScrubMendsThem(t *testing.T) {
	c := scored(t, 2)
	unfinished := c.Tally(c.Save("ada", "sepsis", "unfinished"))
	k := c.keepers[1]
	k.Archive = filepath.Join(t.TempDir(), "own")
	lt.Must(0, MarkArchive(k.Archive, k.Dir, true))
	k.catchUp()
	k.restart(t)
	lt.Must(0, k.PutModel([]byte("unfinished")))
	lt.Must(0, k.PutEvidence(unfinished.Id, c.Report(unfinished.Number, 0)))
	lt.Must(0, k.repairOnce(t))
	expectLeft := func(when string, want int) {
		t.Helper()
		lt.Must(0, k.moveToArchive(t.Context()))
		if left := len(lt.Must(k.evidence.Packs())); left != want || !k.holdsTally(1) || !k.holdsTally(2) {
			t.Fatalf("%s, it lacks a blob, or has %d packs in its data folder and not %d", when, left, want)
		}
	}
	expectLeft("while the challenge is open", 3)

	withdrawal := &wire.Motion{To: &wire.Motion_AmendChallenge{AmendChallenge: &wire.Amendment{Challenge: "sepsis", Revision: 1, Withdraw: true}}}
	c.Accept(lt.Each(c.Quorum()[:c.Faulty()+1], func(member uint32) []byte { return c.Approve(member, withdrawal) })...)
	k.catchUp()
	expectLeft("after the close", 1)

	volume := filepath.Join(k.Archive, k.volumeOf(Ref{pack: Hash(c.Tally(1).Id)}))
	damaged := lt.Must(os.ReadFile(volume))
	damaged[100] ^= 1
	for fetches, content := range map[int64][]byte{0: lt.Must(os.ReadFile(volume)), 1: damaged, 10: nil} {
		lt.Must(0, os.WriteFile(volume, content, 0o600))
		k.restart(t)
		r := k.newRepairer(func(uint64) bool { return false })
		r.NextScrub = time.Time{}
		lt.Must(0, r.step(t.Context()))
		c.awaitCalls()
		if k.fetches.Load() != fetches {
			t.Errorf("a scrub fetched %d reports, and not %d", k.fetches.Load(), fetches)
		}
		expectLeft("after a scrub", 1)
	}
	report := c.Tally(2).Seal.Reports[0]
	if blob, err := k.Held(Evidence(c.Tally(2).Id, report)); !slices.Equal(blob, c.Blobs[string(report)]) {
		t.Errorf("the archive gave no report, or another: %v", err)
	}
}
