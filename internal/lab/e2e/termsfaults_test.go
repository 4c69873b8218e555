package e2e

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/rogue"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

const (
	// Each team sends so many models to each of two challenges, within changesLength. The faults go on for longer.
	modelsForEach = 8
	changesLength = 24 * time.Second
	amendments    = 4
)

// A workload has no amendment, withdrawal, archive, overrun, time or number. So here teams submit while all of those
// happen and nodes fail, and what they were told is held against the documents.
func TestChangingTermsKeepTheirPromisesUnderFaultsAndLoad(t *testing.T) {
	if *finalSeed == 0 {
		t.Skip("run make test-final")
	}
	changing, heavy, storage := newTask("stroke", 10), traitTask(100_000), t.TempDir()
	c := startRogues(t, setup{
		tasks: []*task{changing, heavy}, challenges: []local.Challenge{everyKindOfTarget(t, "outcomes")},
		configure: withArchive(storage),
	})
	c.tell(rogue.Underrate, c.Hospitals...)
	overrun, began := c.submitAs(0, heavy.heavy(0)), time.Now()

	var work sync.WaitGroup
	var withdrawn struct{ from, by time.Time }
	work.Go(func() {
		c.harm(0, c.Members, began.Add(changesLength), workload.Cheat, workload.Mislead, workload.Discard)
	})
	work.Go(func() { c.harm(1, c.Hospitals, began.Add(changesLength)) })
	work.Go(func() { withdrawn.from, withdrawn.by = c.amendAndWithdraw("stroke", began) })
	random, sent := rand.New(rand.NewPCG(*finalSeed, 2)), make([]sending, 2*modelsForEach*len(c.Teams))
	for i := range sent {
		s := &sent[i]
		s.team, s.challenge, s.file = i/2%len(c.Teams), "outcomes", modelFor([]string{"days", "edema", "grade", "stay"}, i).Model().Bytes()
		if i%2 == 0 {
			s.model = changing.linear(i)
			s.challenge, s.file = "stroke", s.model.file
		}
		s.due = began.Add(time.Duration(random.Int64N(int64(changesLength))))
		work.Go(func() { s.send(c) })
	}
	work.Go(func() { _, _ = c.Client.WaitPublished(c.ctx, overrun.id, nil) }) // its score is checked below
	work.Wait()
	if late := time.Since(began) - changesLength - faultsAfterClose; late > time.Minute {
		t.Errorf("scores were pending %v after the last fault", late)
	}
	c.score(overrun)
	if claims := c.countInLogs("runs far longer than its cost says", c.Hospitals); claims == 0 {
		t.Error("no run overran, so that was not tested")
	}

	// A member looks for evidence to move when it starts. Those that faults restarted have done so under load.
	each(c.Members, (*local.Node).Kill)
	c.restart(c.Members...)
	c.await(func() error {
		volumes, _ := filepath.Glob(filepath.Join(storage, "*", "*.volume"))
		return atLeast(len(c.Members), len(volumes), "volumes are in the archives")
	})
	used := make([]int, len(c.Teams))
	used[0]++
	for i := range sent {
		used[sent[i].team] += count(sent[i].check(c, withdrawn.from, withdrawn.by))
	}
	for team, want := range used {
		if left := c.quotaLeft(team); left != ledger.DailyQuota-want {
			t.Errorf("team %d has %d saved, and %d left", team, want, left)
		}
	}
	t.Logf("the teams had %v of %d saved", used, len(sent)+1)
	c.audit()
}

func (c *cluster) countInLogs(words string, nodes []*local.Node) (n int) {
	for _, node := range nodes {
		log, err := os.ReadFile(node.Log())
		ok(c.t, err)
		n += bytes.Count(log, []byte(words))
	}
	return n
}

func everyKindOfTarget(t *testing.T, name string) local.Challenge {
	file := challengeOn(t, name, `subgroups = [{ column = "b", cuts = [0] }]
		`+targetsOfEveryKind)
	file.Noise.ScoresPerTeam = 100 // so that the budget can pay for narrow cohorts
	return local.Challenge{File: file, Records: func(h int, folder string) (string, error) {
		return name + ".csv", os.WriteFile(filepath.Join(folder, name+".csv"), csvOf(name, h), 0o600)
	}}
}

// amendAndWithdraw has two members pass one amendment after another. It returns when the last, a withdrawal, was first approved, and when it had passed.
func (c *cluster) amendAndWithdraw(name string, began time.Time) (from, by time.Time) {
	for revision := uint32(1); revision <= amendments; revision++ {
		wait.Until(c.ctx, began.Add(changesLength*time.Duration(revision)/(amendments+2)))
		amendment := &wire.Amendment{Challenge: name, Revision: revision, Title: new(fmt.Sprint("Stroke, edition ", revision))}
		if revision == amendments {
			amendment.Title, amendment.Withdraw = nil, true
		}
		from = time.Now()
		var approvals errgroup.Group
		for _, n := range c.Members[:2] {
			approvals.Go(func() error {
				operator, err := client.New(c.Trust, c.keyOf(n), link.Routes{})
				if err == nil {
					defer operator.Close()
					_, err = operator.Approve(c.ctx, &wire.Motion{To: &wire.Motion_AmendChallenge{AmendChallenge: amendment}})
				}
				return err
			})
		}
		if err := approvals.Wait(); err != nil {
			c.t.Errorf("amendment %d: %v", revision, err)
		}
	}
	return from, time.Now()
}

// A sending is one model, and what its team was told.
type sending struct {
	team      int
	challenge string
	file      []byte
	model     *model // nil if it has several targets
	due       time.Time

	answered time.Time
	status   *client.Status
	shown    *score.Score
	err      error
}

func (s *sending) send(c *cluster) {
	wait.Until(c.ctx, s.due)
	s.status, s.err = c.Client.Submit(c.ctx, c.Teams[s.team].Key, s.challenge, s.file, "")
	s.answered = time.Now()
	if s.err != nil {
		return
	}
	var r *client.Receipt
	r, s.err = c.Client.Wait(c.ctx, s.status.ID, nil)
	if s.err == nil {
		s.shown = r.Score
	}
}

// check wants a refusal only after the withdrawal, and otherwise a right score that every member can still prove.
func (s *sending) check(c *cluster, withdrawnFrom, withdrawnBy time.Time) (saved bool) {
	if s.err != nil {
		if s.status != nil || s.model == nil || wire.ReasonOf(s.err) != wire.Reason_REASON_CLOSED || s.answered.Before(withdrawnFrom) {
			c.t.Errorf("%v after the withdrawal began, a team in %s was told: %v", s.answered.Sub(withdrawnFrom), s.challenge, s.err)
		}
		return s.status != nil
	}
	now, err := c.newClient().Receipt(c.ctx, s.status.ID)
	ok(c.t, err)
	if !reflect.DeepEqual(now.Score, s.shown) {
		c.t.Errorf("a score changed from %+v to %+v", s.shown, now.Score)
	}
	if s.model == nil {
		if !s.shown.InferenceProved {
			c.t.Errorf("tally %d was not proved", s.status.Tally)
		}
		c.checkTables(s.challenge, s.status.ID, s.shown)
		return true
	}
	if s.due.After(withdrawnBy) {
		c.t.Errorf("tally %d was sent %v after the withdrawal", s.status.Tally, s.due.Sub(withdrawnBy))
	}
	for _, d := range c.doors(nil) {
		c.receiptFrom(d, submission{s.model, s.status.ID, s.status.Tally})
	}
	return true
}
