package e2e

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallyprover"
	"github.com/tallyboard/tallyboard/internal/host/original"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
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

func madeUpModel(number uint64) []byte {
	model := fmt.Append(nil, number)
	if *returnedScores == 0 || number == 1 {
		return model
	}
	weights := make([]byte, realModelBytes[number%uint64(len(realModelBytes))])
	rand.NewChaCha8([32]byte{}).Read(weights)
	return append(model, weights...)
}

func madeUpReport(number uint64, seat uint32) []byte {
	if *returnedScores > 0 {
		return realSizedReport(number, seat)
	}
	return fmt.Append(nil, number, seat)
}

// age gives every member a data folder with so many scores. They share one copy of the blobs.
func (c *cluster) age(scores int) {
	keys := map[string]*identity.Key{lt.Organiser: lt.Must(identity.ReadKey(c.OrganiserKey()))}
	var voters []*identity.Key
	for _, n := range c.Members {
		key := c.keyOf(n)
		keys[lt.MemberName(identity.MemberByKey(c.Trust.Latest(), key.Public()).Id)], voters = key, append(voters, key)
	}
	l, dir := lt.NewWith(c.Trust, keys), c.Members[0].Data()
	spec := l.Spec("sepsis")
	if *returnedScores > 0 { // so that a set of shares has its real size too
		spec.Targets[0].Classes = local.Names("class", 10)
	}
	l.Launch(spec, slices.Repeat([]uint64{10}, agedHospitals), "ada")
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
	storePretendBlobs(l, dir, uint64(max(scores-max(agedBlobs, *returnedScores), 0)+1), uint64(scores))
	if *returnedScores > 0 {
		scrubOnce(c.t, r, dir)
	}
	r.Close()
	ok(c.t, db.Close())
	db.Wait()

	for _, folder := range blobs.Folders {
		ok(c.t, os.Rename(filepath.Join(dir, folder), filepath.Join(c.Dir, folder)))
	}
	for _, n := range c.Members[1:] {
		ok(c.t, os.RemoveAll(n.Data()))
		ok(c.t, os.CopyFS(n.Data(), os.DirFS(dir)))
		ok(c.t, original.Stamp(n.Data()))
	}
	for _, n := range c.Members {
		for _, folder := range blobs.Folders {
			ok(c.t, os.Mkdir(filepath.Join(n.Data(), folder), 0o700))
			for _, pack := range lt.Must(os.ReadDir(filepath.Join(c.Dir, folder))) {
				ok(c.t, os.Link(filepath.Join(c.Dir, folder, pack.Name()), filepath.Join(n.Data(), folder, pack.Name())))
			}
		}
	}
}

// agedChallenge returns the challenge of a tally after the first.
func agedChallenge(number int) string {
	if later := (number - 2) / scoresInAChallenge; later > 0 {
		return fmt.Sprint("study-", later)
	}
	return "sepsis"
}

// pretendScores is [lt.Consortium.Pretend] for many tallies in three blocks. Each model begins with its tally's number.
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
		submission := lt.Must(wire.Decode[wire.Submission](l.Submission(team, agedChallenge(number), fmt.Sprint(number), ledger.Day(l.At.TimeMs)).Payload))
		model := madeUpModel(uint64(number))
		submission.Model, submission.ModelBytes = wire.Hash(model), uint32(len(model))
		offers.Offers = append(offers.Offers, &wire.OfferRef{Submission: l.Key(team).Sign(l.Trust.ID, submission)})
		for seat := range uint32(agedHospitals) {
			reports.Reports = append(reports.Reports, &wire.ReportRef{Tally: uint64(number), Seat: seat, Hash: wire.Hash(madeUpReport(uint64(number), seat))})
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
	models, evidence := lt.Must(packs.Open(filepath.Join(dir, "models"))), lt.Must(packs.Open(filepath.Join(dir, "evidence")))
	defer models.Close()
	defer evidence.Close()
	key, reports := lt.Must(l.View().Terms(l.Tally(1))).Key, l.CheckedReports(1)
	var keyShares []*tally.KeyShare
	for _, member := range l.Everyone()[:key.Threshold()] {
		keyShares = append(keyShares, l.KeyShare(l.Tally(1), member))
	}
	var storing errgroup.Group
	storing.SetLimit(runtime.GOMAXPROCS(0))
	for number := first; number <= last; number++ {
		t, model := l.Tally(number), madeUpModel(number)
		storing.Go(func() error {
			var blobs [][]byte
			for i, seat := range t.Seal.Cohort {
				report, real := l.Blobs[string(t.Seal.Reports[i])]
				if !real {
					report = madeUpReport(number, seat)
				}
				blobs = append(blobs, report)
			}
			sum := lt.Must(key.Sum(form.SumContext(l.Trust.ID, t), reports))
			set := &wire.ShareSet{Sum: sum.Bytes()}
			for member, keyShare := range keyShares {
				set.Shares = append(set.Shares, form.SignShare(l.Trust.ID, l.Member(uint32(member)), t, sum, lt.Must(tallyprover.Share(keyShare, sum))))
			}
			err := errors.Join(models.Append(packs.Hash(wire.Hash(model)), model), evidence.Append(packs.Hash(t.Id), append(blobs, wire.Encode(set))...))
			punchHoles(filepath.Join(dir, "evidence", fmt.Sprintf("%x", t.Id)))
			return err
		})
	}
	lt.Must(0, storing.Wait())
}
