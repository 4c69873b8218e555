package web

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

const noSubmission = "There is no submission with that number. A team’s page lists all of its own."

// submission is how far one has come.
type submission struct {
	*ledger.Status
	Saved time.Time
	// These are set once it is published.
	Score   *score.Score
	Ranking estimate
}

func submissionOf(v *ledger.View, number uint64) (*submission, error) {
	t, err := v.Tally(number)
	if err != nil {
		return nil, orNotFound(err, noSubmission)
	}
	if t.Job != nil {
		return nil, notFound("That number belongs to a round of a training job, and not to a submission.")
	}
	if t.Step != nil {
		return nil, notFound("That number belongs to a step of a centred round, and not to a submission. The page of its final has its receipt.")
	}
	s := &submission{Saved: time.UnixMilli(t.Saved.TimeMs)}
	s.Status, err = v.Status(t)
	if err != nil || s.Stage != ledger.Published {
		return s, err
	}
	row, err := state.RowOf(t)
	if err != nil {
		return nil, err
	}
	s.Score, err = score.Of(s.Spec, s.Panel, row)
	if err != nil {
		return nil, err
	}
	s.Ranking = s.Score.Metrics.Estimate(metrics.Find(s.Spec.RankBy))
	return s, nil
}

func numberIn(r *http.Request) (uint64, error) {
	number, err := strconv.ParseUint(r.PathValue("number"), 10, 64)
	if err != nil {
		return 0, notFound(noSubmission)
	}
	return number, nil
}

func (s *Site) submission(v *visit) (*response, error) {
	number, err := numberIn(v.Request)
	if err != nil {
		return nil, err
	}
	found, err := submissionOf(v.view, number)
	switch {
	case err == nil && found.Score != nil:
		return s.scorePage(v, found) // a score never changes, so even a member that is behind can show it
	case v.behind:
		return nil, errBehind
	case err != nil:
		return nil, err
	}
	return s.render(v, page{Template: "waiting", Title: fmt.Sprint("Submission ", number), Section: "teams", Live: found.Stage != ledger.SetAside && found.Stage != ledger.Dropped, Data: found})
}

// receiptPatience bounds the wait for reports that the member must get from its peers, while other visitors queue.
const receiptPatience = 3 * time.Second

var errNoReceipt = &problem{http.StatusServiceUnavailable, "This member cannot give that receipt now", "Try again, or try another member’s pages."}

func (s *Site) receipt(r *http.Request) (answer *response, _ error) {
	number, err := numberIn(r)
	if err != nil {
		return nil, err
	}
	var t *wire.Tally
	behind := !s.confirmer.isCurrent(r.Context())
	err = s.member.Read(func(v *ledger.View) (err error) {
		t, err = v.Tally(number)
		return orNotFound(err, noSubmission)
	})
	if err == nil && (t.Result == nil || t.Job != nil) {
		err = notFound("That submission has no score, so it has no receipt yet.")
	}
	if err != nil && behind {
		return nil, errBehind
	} else if err != nil {
		return nil, err
	}
	err = s.limits.inTurn(r.Context(), visitor(r), func() error {
		ctx, cancel := context.WithTimeout(r.Context(), receiptPatience)
		defer cancel()
		short, name := r.URL.Query().Has("short"), "score-%d.receipt"
		if short {
			name = "score-%d.short.receipt"
		}
		file, err := s.member.Receipt(ctx, &wire.ReceiptRequest{Tally: number, Short: short, WithoutInference: r.URL.Query().Has("without-inference")})
		if err != nil {
			return errNoReceipt
		}
		answer = streamed(file).savedAs(fmt.Sprintf(name, number))
		return nil
	})
	return answer, err
}
