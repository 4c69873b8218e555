package client

import (
	"context"
	"encoding/hex"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// Status is where a saved submission stood at one height.
type Status struct {
	ID         []byte `json:"-"`
	Submission string `json:"submission"` // the id in hex
	Tally      uint64 `json:"tally"`
	Challenge  string `json:"challenge"`
	Team       string `json:"team"`
	Title      string `json:"title,omitempty"`
	Model      string `json:"model_sha256"`
	// InferenceDue means that each hospital must prove its counts to be the model's results.
	InferenceDue bool `json:"inference_due"`

	// Entered is set for a finalist: the tally of the submission that its team sent to the final.
	Entered uint64 `json:"entered,omitempty"`
	// Rescores is set for a submission's second tally: the number of its first. The first has that
	// of the second in RescoredAs once it has begun, and until then RescoreDue.
	Rescores   uint64 `json:"rescores,omitempty"`
	RescoredAs uint64 `json:"rescored_as,omitempty"`
	RescoreDue bool   `json:"rescore_due,omitempty"`
	// Final is set for a team's own single model, in a challenge that has a final.
	Final *FinalEntry `json:"final,omitempty"`
	// Standing says whether the board ranks its score, and Unranked why not, and what that waits for.
	Standing ledger.Standing `json:"standing,omitempty"`
	Unranked string          `json:"unranked,omitempty"`

	Saved       time.Time `json:"saved"`
	SavedHeight uint64    `json:"saved_height"`
	Height      uint64    `json:"height"`

	// These three are as in [ledger.Status].
	Stage    ledger.Stage `json:"stage"`
	WaitsFor string       `json:"waits_for,omitempty"`
	Held     string       `json:"held,omitempty"`
	// Score is set once it is published. It rests on the word of a quorum; its receipt shows more. Treat it as read-only, like a board.
	Score *score.Score `json:"score,omitempty"`

	// Allowance does not show a later revocation, as [Client.Allowance] does.
	ledger.Allowance

	// File is what the submission names by its hash. Only [Client.Send] sets it.
	File []byte `json:"-"`
	// Previous is the team's tally before this one, or 0.
	Previous uint64 `json:"-"`
	// KeptOut is as in [ledger.Status].
	KeptOut wire.Grounds `json:"-"`

	signedUs int64    // as in the submission that was saved
	choosing bool     // its team has made a choice for the final that has yet to take effect
	at       mark     // the checkpoint that proves it
	dropped  error    // why it will never be scored
	cohort   []uint32 // its seats, once it is sealed
	sealed   [][]byte // the hashes of the cohort's reports, once there is one
	counts   []uint64 // once they are published
}

// Submit is [Client.SubmitWithBins] with the bins waived, so that the score has no figure that needs them.
func (c *Client) Submit(ctx context.Context, team *identity.Key, challenge string, model []byte, title string) (*Status, error) {
	return c.SubmitWithBins(ctx, team, challenge, model, binning.Waived(), title)
}

// SubmitWithBins is [Client.Send] for an ONNX file. If that can be proved, it sends the integer model, with its cuts at these bins' edges.
func (c *Client) SubmitWithBins(ctx context.Context, team *identity.Key, challenge string, model []byte, bins *wire.Bins, title string) (*Status, error) {
	c.expect(ctx, team)
	terms, err := c.anyTerms(ctx, challenge)
	if err != nil {
		return nil, err
	}
	if terms.Inference == wire.Inference_INFERENCE_OFF && !form.HasFinalBins(terms) {
		return c.Send(ctx, team, challenge, model, bins, title)
	}
	// What the members would refuse is sent as it is, since theirs is the verdict that counts.
	source := model
	m, flaw := c.Convert(ctx, team, challenge, source)
	if flaw != nil && wire.ReasonOf(flaw) != wire.Reason_REASON_BAD_MODEL {
		return nil, flaw
	}
	if flaw == nil {
		if complete, err := m.Complete(bins); err == nil {
			model, bins = m.File, complete
		}
	}
	status, err := c.Send(ctx, team, challenge, model, bins, title, source)
	if flaw != nil && wire.ReasonOf(err) == wire.Reason_REASON_BAD_MODEL {
		return nil, flaw // they cannot say why it has no integer model
	}
	return status, err
}

// Send signs a file and its bins, as package prepare gives them, with a team's key, and returns once a state proof shows
// that they are saved. Sending both to the same challenge again is harmless, and takes no more quota.
// The sources are the team's own files, of which it was made. They find the same work if an earlier version has sent it.
func (c *Client) Send(ctx context.Context, team *identity.Key, challenge string, model []byte, bins *wire.Bins, title string, sources ...[]byte) (*Status, error) {
	if err := errors.Join(identity.CheckName(challenge), ledger.CheckTitle(title)); err != nil {
		return nil, err
	}
	if len(model) > form.MaxModelBytes {
		return nil, wire.Refuse(wire.Reason_REASON_BAD_MODEL, "the model is too large: no challenge allows more than %d bytes", form.MaxModelBytes)
	}
	sent, err := c.asSentBefore(ctx, team, challenge, sentAs{model, bins}, sources)
	if err != nil {
		return nil, err
	}
	status, err := c.sendAsItIs(ctx, team, challenge, sent.file, sent.bins, title)
	if err != nil {
		return nil, err
	}
	status.File = sent.file
	return status, nil
}

func (c *Client) sendAsItIs(ctx context.Context, team *identity.Key, challenge string, model []byte, bins *wire.Bins, title string) (*Status, error) {
	submission := &wire.Submission{Challenge: challenge, Model: wire.Hash(model), ModelBytes: uint32(len(model)), Bins: bins, Title: title, Day: ledger.Day(time.Now().UnixMilli())}
	id := state.SubmissionID(c.trust.ID, team.Public(), submission)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// Nothing that is signed needs a confirmed read, so this can go on meanwhile.
	present := sync.OnceValues(func() (uint64, error) {
		err := c.CatchUp(ctx)
		return c.Height(), err
	})
	c.FindNear(ctx)
	go present()
	status, err := c.save(ctx, team, id, submission, model)
	if err != nil {
		return nil, err
	}
	if status.InferenceDue {
		c.HoldModel(model)
	}
	// One that was saved before has used up no number. Another, whose call timed out, could still displace it from a sealed final.
	if spec, err := c.anyTerms(ctx, challenge); err == nil && spec.SealedFinal && status.Final != nil && status.signedUs != submission.SignedUs {
		for {
			if err := c.voidAs(ctx, team, ledger.SubjectOfSubmission(spec, submission, id)); err != nil {
				return nil, err
			}
			status, err = c.Status(ctx, status.ID)
			if err != nil || !status.choosing { // or else a choice used the number up, and takes effect only in the next block
				return status, err
			}
		}
	}
	if height, err := present(); err != nil || status.Height < height {
		// A state proof of any age proves that it is saved, but not how far it has come.
		return c.Status(ctx, status.ID)
	}
	if status.at.generation != string(c.Generation().ID()) {
		return c.Status(ctx, status.ID) // one of the two is from before a recovery
	}
	c.advance(status.at)
	return status, nil
}

// save signs a submission as often as it takes to have it saved, or refused for good.
func (c *Client) save(ctx context.Context, team *identity.Key, id []byte, submission *wire.Submission, model []byte) (*Status, error) {
	first := c.expect(ctx, team)
	c.expected.CompareAndDelete(team, first)
	spec, err := c.anyTerms(ctx, submission.Challenge)
	if err != nil {
		return nil, err
	}
	if earlier, err := c.withSameBoardBins(ctx, team, spec, submission); earlier != nil || err != nil {
		return earlier, err
	}
	subject := ledger.SubjectOfSubmission(spec, submission, id)
	life, u := lifetime{client: c}, c.newUpload(ctx, team, model, submission.Model)
	place, err := first.placeOf(ctx, c, team, spec, subject)
	c.awaitWinner(ctx)
	days := []uint32{submission.Day} // for which it has been signed
	for failures := 0; err == nil; failures++ {
		submission.ExpiresMs, submission.Sequence = life.expiry()+int64(len(model)/slowestBytesPerMs), place.sequence
		if form.HasFinal(spec) {
			submission.Follows, submission.SignedUs = state.EntrantOf(place.team, spec.Name).GetLatest(), time.Now().UnixMicro()
		}
		status, verdict := c.submit(ctx, id, &wire.SubmitRequest{Submission: team.Sign(c.trust.ID, submission), Model: model}, u)
		refusal, _ := verdict.(*wire.Refusal)
		if refusal == nil || isFlaw(refusal) {
			return status, verdict
		}
		switch {
		case refusal.Message == ledger.OutOfSequence:
		case refusal.Reason == wire.Reason_REASON_WRONG_DAY:
			// Our clock is off, or it is midnight and the members' clocks differ for a moment.
			if refusal.Day == submission.Day {
				if err := life.lapsed(submission.ExpiresMs); err != nil {
					return place.abandon(ctx, id, days, err)
				}
			}
			submission.Day, days = refusal.Day, append(days, refusal.Day)
			wait.For(ctx, backoff(failures))
		default:
			return place.abandon(ctx, id, days, refusal)
		}
		place, err = c.nextPlace(ctx, team, subject, lookUp)
	}
	return nil, err
}

// abandon makes a submission void and returns its refusal, unless it has been saved meanwhile.
func (p *place) abandon(ctx context.Context, id []byte, days []uint32, refusal error) (*Status, error) {
	// A call's first place may be old, or of a history that was given up, and an earlier call may have signed the present number.
	present, err := p.client.nextPlace(ctx, p.author, p.subject, lookUp)
	if err != nil {
		return nil, unsettled(refusal, err)
	}
	hasQuota := slices.ContainsFunc(days, p.mayHaveQuota) || slices.ContainsFunc(days, present.mayHaveQuota)
	if !hasQuota || (!p.canCount() && !present.canCount()) {
		return nil, refusal
	}
	if err := present.useUp(ctx); err != nil {
		return nil, unsettled(refusal, err)
	}
	status, err := p.client.Status(ctx, id)
	if wire.ReasonOf(err) == wire.Reason_REASON_NOT_FOUND {
		return nil, refusal
	}
	return status, unsettled(refusal, err)
}

func (c *Client) submit(ctx context.Context, id []byte, request *wire.SubmitRequest, u *upload) (*Status, error) {
	pace, send := &c.writes, func(ctx context.Context, m *member) (*wire.StateProof, error) { return m.api.Submit(ctx, request) }
	if u != nil {
		pace, send = u.pace, func(ctx context.Context, m *member) (*wire.StateProof, error) {
			return u.submit(ctx, m, request.Submission)
		}
	}
	return askSeveral(ctx, c, pace, 1, u, send,
		func(w *wire.StateProof) (*Status, error) {
			status, err := c.statusIn(w, id, 0)
			if err != nil {
				return nil, falseAnswer(err) // even a proved absence, in this reply
			}
			return status, nil
		})
}

// Err returns a refusal if the submission was set aside or given up, and so will never be scored.
func (s *Status) Err() error { return s.dropped }

// Status returns where a submission stands, by its id.
func (c *Client) Status(ctx context.Context, id []byte) (*Status, error) {
	return lookUp(ctx, c, aboutSubmission(id), func(v *ledger.View) (*Status, error) { return c.statusOfSubmission(v, id) })
}

// TallyStatus is Status by the number of the submission's tally.
func (c *Client) TallyStatus(ctx context.Context, number uint64) (*Status, error) {
	return lookUp(ctx, c, aboutTally(number), func(v *ledger.View) (*Status, error) { return c.statusOfTally(v, number) })
}

// FindScore is [Client.Status], or with no id [Client.TallyStatus], for a caller that wants only the score.
// If that is published, one member is enough, and the rest of the status may be old.
func (c *Client) FindScore(ctx context.Context, id []byte, number uint64) (*Status, error) {
	query, pick := aboutSubmission(id), func(v *ledger.View) (*Status, error) { return c.statusOfSubmission(v, id) }
	if id == nil {
		query, pick = aboutTally(number), func(v *ledger.View) (*Status, error) { return c.statusOfTally(v, number) }
	}
	status, err := lookUpFact(ctx, c, query, pick)
	if err != nil || status.Score != nil {
		return status, err
	}
	return lookUp(ctx, c, query, pick)
}

func aboutTally(number uint64) *wire.Query {
	return &wire.Query{About: &wire.Query_Tally{Tally: number}}
}

func (c *Client) statusOfTally(v *ledger.View, number uint64) (*Status, error) {
	t, err := v.Tally(number)
	switch {
	case wire.ReasonOf(err) == wire.Reason_REASON_NOT_FOUND:
		return nil, wire.Refuse(wire.Reason_REASON_NOT_FOUND, "there is no submission %d; \"tallyboard status --key FILE\" lists a team's", number)
	case err != nil:
		return nil, err
	case t.Job != nil:
		return nil, wire.Refuse(wire.Reason_REASON_NOT_FOUND, "tally %d is a round of the training job %x, and no submission", number, t.Job)
	}
	return c.statusOf(v, t)
}

func (c *Client) statusIn(w *wire.StateProof, id []byte, minHeight uint64) (*Status, error) {
	view, err := c.view(w, aboutSubmission(id), minHeight)
	if err != nil {
		return nil, err
	}
	return c.statusOfSubmission(view, id)
}

func (c *Client) statusOfSubmission(v *ledger.View, id []byte) (*Status, error) {
	t, err := v.Submission(id)
	if err != nil {
		return nil, err
	}
	return c.statusOf(v, t)
}

func (c *Client) statusOf(v *ledger.View, t *wire.Tally) (*Status, error) {
	if t.Step != nil {
		return nil, wire.Refuse(wire.Reason_REASON_NOT_FOUND, `number %d is a step of a centred round, and no submission; "tallyboard receipt %[1]d" checks it`, t.Number)
	}
	s, err := v.Status(t)
	if err != nil {
		return nil, err
	}
	status := &Status{
		ID:           t.Id,
		Submission:   hex.EncodeToString(t.Id),
		Tally:        t.Number,
		Challenge:    s.Submission.Challenge,
		Team:         t.Team,
		Title:        s.Submission.Title,
		Model:        hex.EncodeToString(s.Submission.Model),
		Saved:        time.UnixMilli(t.Saved.TimeMs).UTC(),
		SavedHeight:  t.Saved.Height,
		Height:       v.At().Height,
		Stage:        s.Stage,
		WaitsFor:     s.WaitsFor,
		Held:         s.Held,
		Allowance:    s.Allowance(Today(v)),
		Entered:      t.Entered,
		Rescores:     t.Rescores,
		RescoredAs:   s.RescoredAs,
		RescoreDue:   s.Standing == ledger.AgainDue,
		Standing:     s.Standing,
		Unranked:     s.Unranked,
		InferenceDue: t.Proof != nil,
		Previous:     t.Previous,
		KeptOut:      s.KeptOut,
		signedUs:     s.Submission.SignedUs,
		choosing:     state.EntrantOf(s.Team, s.Spec.Name).GetAsked() != 0,
		at:           markOf(v.At()),
		dropped:      state.WasDropped(t),
		cohort:       t.Seal.GetCohort(),
		sealed:       t.Seal.GetReports(),
		counts:       t.Result.GetCounts(),
	}
	status.Final = finalEntryOf(s)
	if s.LeftOut && s.Stage == ledger.Entered {
		status.dropped = wire.Refuse(wire.Reason_REASON_CLOSED, "submission %d will never be scored: %s", t.Number, status.Final.Words)
	}
	if s.Stage != ledger.Published {
		return status, nil
	}
	row, err := state.RowOf(t)
	if err != nil {
		return nil, err
	}
	status.Score, err = c.scoreOf(s.Spec, s.Panel, row)
	return status, err
}
