package e2e

import (
	"bytes"
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// submission is a model that has been saved.
type submission struct {
	*model
	id    []byte
	tally uint64
}

// submit saves a model as the first team's.
func (c *cluster) submit(m *model) submission {
	c.t.Helper()
	return c.submitAll(m)[0]
}

// submitAll saves models all at once, dealt out among the teams.
func (c *cluster) submitAll(models ...*model) []submission {
	c.t.Helper()
	saved := make([]submission, len(models))
	var work errgroup.Group
	for i, m := range models {
		work.Go(func() error {
			status, err := c.Client.Submit(c.ctx, cmp.Or(c.team, &c.Teams[i%len(c.Teams)]).Key, m.task.file.Name, m.file, "")
			if err == nil {
				saved[i] = submission{m, status.ID, status.Tally}
			}
			return err
		})
	}
	ok(c.t, work.Wait())
	return saved
}

// request returns what a client would send to submit a model.
func (c *cluster) request(team *identity.Key, m *model) *wire.SubmitRequest {
	entry := c.entry(m.task.file.Name, m)
	blob := &wire.Submission{Challenge: m.task.file.Name, Model: wire.Hash(entry.File), Bins: entry.Bins, Day: ledger.Day(time.Now().UnixMilli())}
	return &wire.SubmitRequest{Submission: team.Sign(c.Trust.ID, blob), Model: entry.File}
}

// entry returns the file and the bins that a client sends for a model whose bins are waived.
func (c *cluster) entry(challenge string, m *model) *prepare.Entry {
	var spec *wire.ChallengeSpec
	if i := slices.IndexFunc(c.Challenges, func(s *wire.ChallengeSpec) bool { return s.Name == challenge }); i >= 0 {
		spec = c.Challenges[i]
	} else {
		spec, _ = c.Client.Terms(c.ctx, challenge) // a test may name a challenge that does not exist
	}
	if spec.GetInference() != wire.Inference_INFERENCE_OFF {
		if entry, err := prepare.InBins(spec, m.file, nil); err == nil {
			return entry
		}
	}
	return &prepare.Entry{File: m.file, Bins: new(wire.Bins)}
}

// score waits for a receipt, and checks its counts against those of its cohort in the clear.
func (c *cluster) score(s submission) *client.Receipt {
	c.t.Helper()
	var last *client.Status
	r, err := c.Client.Wait(c.ctx, s.id, func(status *client.Status) { last = status })
	if err != nil {
		c.t.Fatalf("%v; last seen: %+v", err, last)
	}
	c.checkCounts(s.model, r.Score)
	return r
}

// scoreOver is score for submissions that must cover exactly the first n hospitals.
func (c *cluster) scoreOver(n int, saved ...submission) {
	c.t.Helper()
	for _, s := range saved {
		if got := c.cohort(c.score(s).Score); !slices.Equal(got, upTo(n)) {
			c.t.Fatalf("tally %d covers hospitals %v, not the first %d", s.tally, got, n)
		}
	}
}

func (c *cluster) checkCounts(m *model, s *score.Score) {
	c.t.Helper()
	cohort, submitted := c.cohort(s), m.file
	if s.InferenceProved {
		submitted = c.entry(s.Challenge, m).File
	}
	if len(cohort) < form.MinHospitals || s.Model != fmt.Sprintf("%x", wire.Hash(submitted)) {
		c.t.Fatalf("tally %d is of model %s over hospitals %v", s.Tally, s.Model, cohort)
	}
	if m.task.file.Inference == "" && !s.InferenceProved {
		c.t.Fatalf("tally %d is not proved, as it must be by default", s.Tally)
	}
	if noise := m.task.file.Noise; !noise.Off {
		c.checkNoisyCounts(m, s)
		return
	}
	if want := m.matrix(cohort...); !reflect.DeepEqual(s.Matrix, want) {
		c.t.Fatalf("tally %d has the matrix %v, and in the clear it is %v", s.Tally, s.Matrix, want)
	}
	if len(s.Classes) != 2 {
		return
	}
	if want := m.histogram(cohort...); !reflect.DeepEqual(s.Histogram, want) {
		c.t.Fatalf("tally %d has the histogram\n%v, and in the clear it is\n%v", s.Tally, s.Histogram, want)
	}
}

// cohort returns the indexes of a score's hospitals, rising.
func (c *cluster) cohort(s *score.Score) (hospitals []int) {
	for _, name := range s.Hospitals {
		hospitals = append(hospitals, slices.IndexFunc(c.Hospitals, func(n *local.Node) bool { return n.Name == name }))
	}
	slices.Sort(hospitals)
	return hospitals
}

// receiptFrom waits until one member gives a receipt, and checks it.
func (c *cluster) receiptFrom(d door, s submission) {
	c.t.Helper()
	var blob *wire.Blob
	c.await(func() (err error) {
		blob, err = d.GetReceipt(c.ctx, &wire.ReceiptRequest{Submission: s.id})
		return err
	})
	proved, err := receipt.NewVerifier(c.Trust).Verify(blob.Data)
	ok(c.t, err)
	c.checkCounts(s.model, proved.Score)
}

// held waits until the ledger has given up on sealing a submission for now, with these words.
func (c *cluster) held(s submission, waitsFor string) (status *client.Status) {
	c.t.Helper()
	c.await(func() (err error) {
		status, err = c.Client.Status(c.ctx, s.id)
		ok(c.t, err)
		if status.Stage != ledger.Collecting {
			c.t.Fatalf("tally %d was sealed: %+v", s.tally, status)
		}
		if status.Held == "" || status.WaitsFor != waitsFor {
			return fmt.Errorf("tally %d has %s and not %s, and is held for %q", s.tally, status.WaitsFor, waitsFor, status.Held)
		}
		return nil
	})
	return status
}

// checkAgreement checks that every member has the same scores in the same order, and this many first ones, and
// that the record passes an audit. Second scores may be published meanwhile, so a later answer may have more of those.
func (c *cluster) checkAgreement(k *task, scores int) {
	c.t.Helper()
	board, err := c.Client.Leaderboard(c.ctx, k.file.Name)
	ok(c.t, err)
	if firsts := slices.DeleteFunc(slices.Clone(board.Scores), func(s *score.Score) bool { return s.Rescores != 0 }); len(firsts) != scores {
		c.t.Fatalf("the leaderboard has %d scores, not %d", len(firsts), scores)
	}
	isSecond := func(encoded []byte) bool {
		row, err := wire.Decode[wire.Row](encoded)
		return err == nil && row.Rescores != 0
	}
	var last [][]byte
	for i, d := range c.doors(nil) {
		var page *wire.BoardPage
		c.await(func() (err error) {
			page, err = d.GetBoard(c.ctx, &wire.BoardRequest{Challenge: k.file.Name})
			return err
		})
		extends := len(page.Rows) >= max(len(last), len(board.Scores)) && slices.EqualFunc(page.Rows[:len(last)], last, bytes.Equal)
		last = page.Rows
		if !extends || len(slices.DeleteFunc(slices.Clone(page.Rows), isSecond)) != scores {
			c.t.Fatalf("%s shows %d scores, which are not the %d that the others show", c.Members[i].Name, len(page.Rows), scores)
		}
	}
	c.audit()
}

// audit runs the check that an outsider would run on the public record.
func (c *cluster) audit() {
	c.t.Helper()
	if out, code := c.run("audit", "--trust", c.TrustFile(), "--timeout", "0"); code != 0 {
		c.t.Errorf("the audit ended with %d:\n%s", code, out)
	}
}

func (c *cluster) view(w *wire.StateProof) *ledger.View {
	c.t.Helper()
	at, state, err := checkpoint.NewVerifier(c.Trust).StateProof(w)
	ok(c.t, err)
	return ledger.NewView(at, state)
}

func (c *cluster) quotaLeft(team int) int {
	c.t.Helper()
	record, err := c.Client.Team(c.ctx, c.Teams[team].Key.Public())
	ok(c.t, err)
	return ledger.QuotaLeft(record, ledger.Day(time.Now().UnixMilli()))
}

func about(s submission) *wire.Query {
	return &wire.Query{About: &wire.Query_Submission{Submission: s.id}}
}
