package e2e

import (
	"bytes"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/original"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/blobs/packs"
	"github.com/tallyboard/tallyboard/internal/member/consensus/consensustest"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/member/recovery"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/version/datafolder"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// This shows what grows with the ledger's age. It is off because it is a benchmark, whose 100,000 scores take 52 to 77 s to make. Run make bench-age
// after a change to starts or restores. See journal/2027-01-04-archive.md.
var agedScores = flag.Int("aged-scores", 0, "time a member's start and its recovery on a ledger with this many scores")

const (
	agedHospitals = 40
	// agedBlobs is how many of the newest scores have blobs: those that a member fetches before it votes.
	agedBlobs = 5000
	// scoresInAChallenge keeps each within its 10,000 teams, since all scores are on one day's quota.
	scoresInAChallenge = 9000 * ledger.DailyQuota
)

// The ledger is made by the real rules, so its state has the real size, and four real members take it over.
// Its models and reports are a few made-up bytes each, so the times leave out the bandwidth for real ones.
func TestAMemberStartsAndRecoversOnAnOldLedger(t *testing.T) {
	if *agedScores == 0 {
		t.Skip("run make bench-age")
	}
	c := layOut(t, setup{patience: time.Hour})
	began := time.Now()
	c.age(*agedScores)
	t.Logf("%d scores, made in %.0f s; the database takes %d MiB", *agedScores, time.Since(began).Seconds(), folderBytes(filepath.Join(c.Members[0].Data(), "ledger"))>>20)
	c.restart(c.Members...)
	c.inviteNewTeam("first")

	victim := c.Members[3]
	for range 3 {
		victim.Kill()
		t.Log("a start:", c.timeStart(victim, "member is up"))
	}
	for run := range 2 {
		victim.Kill()
		ok(t, os.RemoveAll(victim.Data()))
		t.Log("a lost disk:", c.timeStart(victim, "the snapshot is restored", "the recent blobs are back", "member is up"))
		c.Members[0].Pause() // so that no block is made without the victim's vote
		c.inviteNewTeam(fmt.Sprint("after-", run))
		c.Members[0].Resume()
	}
	if log, _ := os.ReadFile(victim.Log()); bytes.Contains(log, []byte("going on without them")) {
		t.Error("it voted without some recent blobs, so the times are too short")
	}
}

func (c *cluster) inviteNewTeam(name string) {
	c.await(func() error { return c.Client.Invite(c.ctx, "sepsis", identity.NewKey().TeamCard(name)) })
}

// timeStart starts a node, and says when each of these lines came in its log, and its peak memory until the last.
func (c *cluster) timeStart(n *local.Node, lines ...string) (report string) {
	earlier, began := lt.Must(os.ReadFile(n.Log())), time.Now()
	c.restart(n)
	for _, line := range lines {
		c.await(func() error {
			return atLeast(1, bytes.Count(lt.Must(os.ReadFile(n.Log()))[len(earlier):], []byte(line)), "lines say "+line)
		})
		report += fmt.Sprintf("%q after %.1f s, ", line, time.Since(began).Seconds())
	}
	return fmt.Sprintf("%speak memory %s", report, peakMemoryOf(n))
}

func folderBytes(dir string) (size int64) {
	lt.Must(0, filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil {
			size += lt.Must(entry.Info()).Size()
		}
		return err
	}))
	return size
}

// age gives every member a data folder with so many scores.
func (c *cluster) age(scores int) {
	keys := map[string]*identity.Key{lt.Organiser: lt.Must(identity.ReadKey(c.OrganiserKey()))}
	var voters []*identity.Key
	for _, n := range c.Members {
		key := c.keyOf(n)
		keys[lt.MemberName(identity.MemberByKey(c.Trust.Latest(), key.Public()).Id)], voters = key, append(voters, key)
	}
	l, dir := lt.NewWith(c.Trust, keys), c.Members[0].Data()
	l.Launch(l.Spec("sepsis"), slices.Repeat([]uint64{10}, agedHospitals), "ada")
	l.Score("ada", "sepsis", "1")
	for number := 2 + scoresInAChallenge; number <= scores; number += scoresInAChallenge {
		l.Launch(l.Spec(agedChallenge(number)), slices.Repeat([]uint64{10}, agedHospitals), "ada")
	}

	ok(c.t, datafolder.Mark(dir, version.MemberData))
	db := lt.Must(recovery.OpenLedger(dir))
	r := lt.Must(replica.Open(replica.Config{DB: db, Key: voters[0], Trust: c.Trust, Peers: membertest.NoPeers{}, Committed: func(*wire.Block, []error) {}}))
	blocks, stored := make(chan *wire.Block, 64), make(chan struct{})
	go func() {
		defer close(stored)
		for block := range blocks {
			lt.Must(r.Execute(block))
			lt.Must(0, r.Commit())
		}
	}()
	// Even a small ledger gets enough blocks for an empty disk to be given a snapshot.
	for made := 1; made < scores; {
		batch := min(max(scores/1000, 10), 100, scores-made)
		pretendScores(l, made+1, batch)
		for _, block := range l.Blocks {
			blocks <- block
		}
		l.Blocks, made = nil, made+batch
	}
	close(blocks)
	<-stored
	ok(c.t, consensustest.Decide(db, c.Trust, voters, l.At))
	r.Close()
	ok(c.t, db.Close())
	db.Wait()

	storePretendBlobs(l, dir, uint64(max(scores-agedBlobs, 0)+1), uint64(scores))
	for _, n := range c.Members[1:] {
		ok(c.t, os.RemoveAll(n.Data()))
		ok(c.t, os.CopyFS(n.Data(), os.DirFS(dir)))
		ok(c.t, original.Stamp(n.Data()))
	}
}

// agedChallenge returns the challenge of a tally after the first.
func agedChallenge(number int) string {
	if later := (number - 2) / scoresInAChallenge; later > 0 {
		return fmt.Sprint("study-", later)
	}
	return "sepsis"
}

// pretendScores is [lt.Consortium.Pretend] for many tallies in three blocks. Each model's bytes are its tally's number.
func pretendScores(l *lt.Consortium, first, count int) {
	accept := func(entries ...[]byte) { // a millisecond apart, so that the ledger's time stays behind the clock
		for _, verdict := range l.BlockAt(l.At.TimeMs+1, l.NextProposer(), entries...).Verdicts {
			lt.Must(0, verdict)
		}
	}
	terms := lt.Must(l.View().Terms(l.Tally(1)))
	offers, reports, decryptions := &wire.Vouch{ClockMs: l.At.TimeMs}, new(wire.Vouch), new(wire.Vouch)
	var invitations [][]byte
	for number := first; number < first+count; number++ {
		team := fmt.Sprint("team", (number-2)/ledger.DailyQuota)
		if (number-2)%ledger.DailyQuota == 0 {
			invitations = append(invitations, l.Invite(agedChallenge(number), team))
		}
		offers.Offers = append(offers.Offers, &wire.OfferRef{Submission: l.Submission(team, agedChallenge(number), fmt.Sprint(number), ledger.Day(l.At.TimeMs))})
		for seat := range uint32(agedHospitals) {
			reports.Reports = append(reports.Reports, lt.MadeUp(uint64(number), seat, ""))
		}
		counts := make([]uint64, terms.Decrypted)
		counts[0] = uint64(number)
		decryptions.Decryptions = append(decryptions.Decryptions, &wire.Decryption{Tally: uint64(number), Counts: counts, ShareSet: wire.Hash(fmt.Append(nil, number)), Sharing: form.Sharing(terms.Key)})
	}
	accept(append(invitations, l.Vouches(l.Quorum(), offers)...)...)
	accept(l.Vouches(l.Quorum(), reports)...)
	accept(l.Vouches(l.Quorum(), decryptions)...)
}

// storePretendBlobs stores the blobs of some tallies. Their shares are real ones, of the first tally's reports, since a member checks those that it fetches.
func storePretendBlobs(l *lt.Consortium, dir string, first, last uint64) {
	var models, evidence []packs.Item
	key, reports := lt.Must(l.View().Terms(l.Tally(1))).Key, l.CheckedReports(1)
	for number := first; number <= last; number++ {
		t, model := l.Tally(number), fmt.Append(nil, number)
		models = append(models, packs.Item{Pack: packs.Hash(wire.Hash(model)), Data: model})
		for i, seat := range t.Seal.Cohort {
			report, real := l.Blobs[string(t.Seal.Reports[i])]
			if !real {
				report = fmt.Append(nil, number, seat, " ")
			}
			evidence = append(evidence, packs.Item{Pack: packs.Hash(t.Id), Data: report})
		}
		sum := lt.Must(key.Sum(form.SumContext(l.Trust.ID, t), reports))
		set := &wire.ShareSet{Sum: sum.Bytes()}
		for _, member := range l.Everyone()[:key.Threshold()] {
			set.Shares = append(set.Shares, l.Share(number, member, sum))
		}
		evidence = append(evidence, packs.Item{Pack: packs.Hash(t.Id), Data: wire.Encode(set)})
	}
	for name, items := range map[string][]packs.Item{"models": models, "evidence": evidence} {
		store := lt.Must(packs.Open(filepath.Join(dir, name)))
		lt.Must(0, store.Put(items...))
		lt.Must(0, store.Close())
	}
}
