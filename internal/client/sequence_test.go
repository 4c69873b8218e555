package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binfit"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/invitation"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// withholding is scripted for one ledger that takes entries and submissions. With an excuse, it keeps them for later instead, all but skips.
type withholding struct {
	scripted
	c      *lt.Consortium
	excuse func() error
	kinds  []string
	held   []func() error
}

func (w *withholding) take(kind string, bring func() error) error {
	w.turn <- struct{}{}
	defer func() { <-w.turn }()
	if w.excuse == nil || kind == "skip" {
		return bring()
	}
	w.kinds, w.held = append(w.kinds, kind), append(w.held, bring)
	return w.excuse()
}

func (w *withholding) Post(_ context.Context, signed *wire.Signed) (*wire.Moment, error) {
	entry := must(wire.Decode[wire.Entry](signed.Payload)).ProtoReflect()
	kind := entry.WhichOneof(entry.Descriptor().Oneofs().Get(0)).Name()
	if err := w.take(string(kind), func() error { return w.c.Block(wire.Encode(signed)).Verdicts[0] }); err != nil {
		return nil, link.Send(err)
	}
	w.alone(func() { w.c.Block() })
	return new(wire.Moment), nil
}

func (w *withholding) Submit(ctx context.Context, sent *wire.SubmitRequest) (*wire.StateProof, error) {
	var (
		request *ledger.Request
		err     error
	)
	// The client's first try is for this machine's day, and would never count.
	w.alone(func() {
		if today := ledger.Day(w.c.At.TimeMs); must(wire.Decode[wire.Submission](sent.Submission.Payload)).Day != today {
			err = ledger.WrongDay(today)
		}
	})
	if err != nil {
		return nil, link.Send(err)
	}
	err = w.take("submission", func() (err error) {
		request, err = w.c.View().CheckSubmission(sent.Submission)
		w.c.Block(w.c.Vouches(w.c.Quorum(), &wire.Vouch{Offers: []*wire.OfferRef{{Submission: sent.Submission}}, ClockMs: w.c.At.TimeMs})...)
		return err
	})
	if err != nil {
		return nil, link.Send(err)
	}
	return w.Read(ctx, aboutSubmission(request.ID))
}

// alone keeps out the calls that a client has left behind.
func (w *withholding) alone(do func()) {
	w.turn <- struct{}{}
	defer func() { <-w.turn }()
	do()
}

// release returns how many of the requests that were kept still count.
func (w *withholding) release() (counted int) {
	w.alone(func() {
		for _, bring := range w.held {
			if bring() == nil {
				counted++
			}
		}
	})
	return counted
}

func withholdingOn(c *lt.Consortium) *withholding {
	return &withholding{scripted: scripted{pick: func(*wire.Query) (*lt.Consortium, error) { return c, nil }, turn: make(chan struct{}, 1)}, c: c}
}

// with returns other members of the same ledger, who have an excuse.
func (w *withholding) with(excuse func() error) *withholding {
	return &withholding{scripted: w.scripted, c: w.c, excuse: excuse}
}

type call func(context.Context, *client.Client) error

func sending(c *lt.Consortium, team, model string) call {
	key := c.Key(team)
	return func(ctx context.Context, cl *client.Client) error {
		_, err := cl.Send(ctx, key, "sepsis", []byte(model), new(wire.Bins), "")
		return err
	}
}

func second[T any](_ T, err error) error { return err }

// busyLedger is one on which each kind of request would count.
func busyLedger() *lt.Consortium {
	c := lt.New(4)
	sepsis, closed, upcoming := c.Spec("sepsis"), c.Spec("closed"), c.Spec("upcoming")
	sepsis.ClosesMs, sepsis.FinalPatienceMs = c.At.TimeMs+3_600_000, sepsis.StallMs
	closed.ClosesMs, closed.FinalPatienceMs, closed.FinalShortlist = c.At.TimeMs+60_000, sepsis.StallMs, 1
	upcoming.Sample = &wire.Sample{Name: "sample.csv", Bytes: 1, Hash: wire.Hash([]byte("x")), Parts: [][]byte{wire.Hash([]byte("x"))}}
	c.LaunchTraining(sepsis, 5, &wire.Policy{AnyTeam: true, ExactSums: true}, "ada", "bob")
	c.Pass(lt.ChallengeMotion(closed), lt.ChallengeMotion(upcoming))
	c.Accept(c.Invite("closed", "ada"), c.Open("closed"))
	c.Save("ada", "sepsis", "first")
	c.Save("ada", "sepsis", "second")
	c.Save("ada", "closed", "first")
	c.Accept(c.Choose("ada", 1, 1))
	c.Block()
	c.BlockAt(closed.ClosesMs, c.NextProposer())
	return c
}

func choosing(number uint64) call {
	return func(ctx context.Context, cl *client.Client) error {
		return cl.Choose(ctx, must(cl.TallyStatus(ctx, number)))
	}
}

func approving(motion *wire.Motion) call {
	return func(ctx context.Context, cl *client.Client) error { return second(cl.Approve(ctx, motion)) }
}

func withdrawing(motion *wire.Motion) call {
	return func(ctx context.Context, cl *client.Client) error { return second(cl.Withdraw(ctx, motion)) }
}

func settingPolicy(policy *wire.Policy) call {
	return func(ctx context.Context, cl *client.Client) error {
		return cl.SetPolicy(ctx, "h0", form.TrainingPanel("sepsis"), policy)
	}
}

// H2: the members refuse on grounds that pass, and one of them keeps what was signed.
func TestNoKindOfRequestCountsAfterItWasRefused(t *testing.T) {
	t.Parallel()
	base := busyLedger()
	job, motion, enrol := base.Start("bob", lt.JobSpec("sepsis", 2, 0)), base.HospitalMotion("new"), base.Enrolment("h0", "upcoming", 10, 0)
	code, eve, expires := must(invitation.New(base.Trust)), base.Key("eve").TeamCard("eve"), time.UnixMilli(base.At.TimeMs).Add(time.Hour)
	issue := base.IssueCodes("sepsis", expires.UnixMilli())
	issue.GetIssueCodes().Keys = [][]byte{code.Key().Public()}
	base.Accept(base.Entry(lt.Organiser, issue))
	type ctx = context.Context
	requests := map[string]struct {
		party string
		call  call
	}{
		"submission":     {"ada", sending(base, "ada", "third")},
		"approve":        {"m0", approving(motion)},
		"withdraw":       {"m0", withdrawing(motion)},
		"consent":        {"h0", settingPolicy(new(wire.Policy))},
		"choose":         {"ada", choosing(2)},
		"enrol":          {"h0", func(ctx ctx, cl *client.Client) error { return cl.Enrol(ctx, "h0", enrol) }},
		"invite":         {lt.Organiser, func(ctx ctx, cl *client.Client) error { return cl.Invite(ctx, "sepsis", eve) }},
		"issue_codes":    {lt.Organiser, func(ctx ctx, cl *client.Client) error { return second(cl.IssueCodes(ctx, "sepsis", 1, expires)) }},
		"withdraw_codes": {lt.Organiser, func(ctx ctx, cl *client.Client) error { return cl.WithdrawCode(ctx, "sepsis", code) }},
		"redeem":         {"eve", func(ctx ctx, cl *client.Client) error { return second(cl.Redeem(ctx, code, "eve")) }},
		"open":           {lt.Organiser, func(ctx ctx, cl *client.Client) error { return cl.Open(ctx, "upcoming") }},
		"sample_part":    {lt.Organiser, func(ctx ctx, cl *client.Client) error { return cl.PublishSample(ctx, "upcoming", []byte("x")) }},
		"shortlist":      {lt.Organiser, func(ctx ctx, cl *client.Client) error { return cl.Shortlist(ctx, "closed", []string{"ada"}) }},
		"train":          {"ada", func(ctx ctx, cl *client.Client) error { return second(cl.Train(ctx, lt.JobSpec("sepsis", 2, 0))) }},
		"stop":           {"bob", func(ctx ctx, cl *client.Client) error { return cl.StopJob(ctx, job) }},
		"renounce":       {"ada", func(ctx ctx, cl *client.Client) error { return cl.Renounce(ctx) }},
	}
	byNodes := []string{"dealing", "vouch", "working", "hand_over", "expose", "tick", "unreachable", "two_commitments", "false_coin_share", "note_restore", "merits", "skip"}
	steps := new(wire.Entry).ProtoReflect().Descriptor().Oneofs().Get(0).Fields()
	for i := range steps.Len() {
		if kind := string(steps.Get(i).Name()); requests[kind].call == nil && !slices.Contains(byNodes, kind) {
			t.Errorf("no case has an entry of the kind %s", kind)
		}
	}
	for kind, request := range requests {
		t.Run(kind, func(t *testing.T) {
			honest := withholdingOn(base.Clone())
			if err := request.call(t.Context(), answeredBy(t, honest.c, base.Key(request.party), honest)); err != nil {
				t.Fatalf("with honest members: %v", err)
			}
			w := withholdingOn(base.Clone()).with(func() error { return wire.Refuse(wire.Reason_REASON_QUOTA, "not now") })
			if err := request.call(t.Context(), answeredBy(t, w.c, base.Key(request.party), w)); wire.ReasonOf(err) != wire.Reason_REASON_QUOTA {
				t.Fatalf("the caller is told: %v", err)
			}
			if w.release() > 0 {
				t.Error("it was refused, and then counted")
			}
			w.alone(func() {
				if w.kinds[0] != kind {
					t.Errorf("the call sent %v", w.kinds)
				}
			})
		})
	}
}

// A call begins with the first number, and the ledger gives most of its refusals before it looks at that.
func TestARefusalVoidsWhatAnEarlierCallSignedWithALaterNumber(t *testing.T) {
	t.Parallel()
	honest := withholdingOn(sepsis())
	send := sending(honest.c, "ada", "model")
	refused := func() {
		if err := send(t.Context(), answeredBy(t, honest.c, nil, notOpen{honest})); wire.ReasonOf(err) != wire.Reason_REASON_NOT_OPEN {
			t.Fatalf("the caller is told: %v", err)
		}
	}
	refused()
	briefly, giveUp := context.WithCancel(t.Context())
	cutOff := honest.with(func() error { giveUp(); return errors.New("cut off") })
	if err := send(briefly, answeredBy(t, honest.c, nil, inSequence{cutOff})); !errors.Is(err, client.ErrNoAnswer) {
		t.Fatalf("the second call gave %v", err)
	}
	refused()
	if cutOff.release() > 0 {
		t.Error("it was refused, and then saved")
	}
}

// notOpen refuses a submission whatever day it names.
type notOpen struct{ *withholding }

func (notOpen) Submit(context.Context, *wire.SubmitRequest) (*wire.StateProof, error) {
	return nil, link.Send(wire.Refuse(wire.Reason_REASON_NOT_OPEN, "not now"))
}

// inSequence keeps only those submissions that the ledger would take.
type inSequence struct{ *withholding }

func (s inSequence) Submit(ctx context.Context, sent *wire.SubmitRequest) (_ *wire.StateProof, err error) {
	s.alone(func() { _, err = s.c.View().CheckSubmission(sent.Submission) })
	if err != nil {
		return nil, link.Send(err)
	}
	return s.withholding.Submit(ctx, sent)
}

func TestAStrangersSubmissionStaysRefusedOnceItIsInvited(t *testing.T) {
	t.Parallel()
	w := withholdingOn(sepsis()).with(func() error { return wire.Refuse(wire.Reason_REASON_NOT_FOUND, "unknown team") })
	if err := sending(w.c, "eve", "early")(t.Context(), answeredBy(t, w.c, nil, w)); wire.ReasonOf(err) != wire.Reason_REASON_NOT_FOUND {
		t.Fatal(err)
	}
	w.alone(func() { w.c.Accept(w.c.Invite("sepsis", "eve")) })
	if w.release() > 0 {
		t.Error("it was refused, and then saved")
	}
}

// K1 and M6. Most of the later calls ask for what the ledger holds already.
func TestARequestThatTimedOutUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	base := busyLedger()
	approved, fresh := base.HospitalMotion("approved"), base.HospitalMotion("fresh")
	base.Accept(base.Approve(0, approved))
	sealed := base.NoisySpec("cup", 2, 0)
	sealed.ClosesMs, sealed.FinalPatienceMs, sealed.SealedFinal, sealed.NoBoard = base.At.TimeMs+3_600_000, sealed.StallMs, true, true
	base.Launch(sealed, nil, "ada")
	older := base.Save("ada", "cup", "older")
	base.Save("ada", "cup", "saved")
	entering := func(model string) call {
		return func(ctx context.Context, cl *client.Client) error {
			return second(cl.Send(ctx, base.Key("ada"), "cup", []byte(model), new(wire.Bins), ""))
		}
	}
	for name, test := range map[string]struct {
		party          string
		earlier, later call
	}{
		"a choice":                   {"ada", choosing(2), choosing(1)},
		"a draft":                    {"bob", sending(base, "bob", "draft"), sending(base, "bob", "best")},
		"a draft for a sealed final": {"ada", entering("draft"), entering("best")},
		"one before a repeat":        {"ada", entering("draft"), entering("saved")},
		"a choice before an entry":   {"ada", choosing(older), entering("best")},
		"a withdrawal":               {"m0", withdrawing(approved), approving(approved)},
		"an approval":                {"m0", approving(fresh), withdrawing(fresh)},
		"a change of members":        {"m0", approving(lt.ChangeMotion(base.Replacement(3, 4))), approving(lt.ChangeMotion(base.Replacement(3, 5)))},
		"a policy":                   {"h0", settingPolicy(new(wire.Policy)), settingPolicy(&wire.Policy{AnyTeam: true, ExactSums: true})},
		"a job": {"ada", // F301
			func(ctx context.Context, cl *client.Client) error {
				return second(cl.Train(ctx, lt.JobSpec("sepsis", 2, 0)))
			},
			func(ctx context.Context, cl *client.Client) error { return cl.VoidJobs(ctx) }},
	} {
		t.Run(name, func(t *testing.T) {
			honest := withholdingOn(base.Clone())
			briefly, giveUp := context.WithCancel(t.Context())
			cutOff := honest.with(func() error { giveUp(); return errors.New("cut off") })
			first, next := answeredBy(t, honest.c, base.Key(test.party), cutOff), answeredBy(t, honest.c, base.Key(test.party), honest)
			if err := test.earlier(briefly, first); !errors.Is(err, client.ErrNoAnswer) {
				t.Fatalf("the earlier call gave %v", err)
			}
			if err := test.later(t.Context(), next); err != nil {
				t.Fatal(err)
			}
			if cutOff.release() > 0 {
				t.Error("the earlier request counted after the later one was confirmed")
			}
		})
	}
}

func TestSubmissionsSideBySideAreAllSavedBeforeAFinal(t *testing.T) {
	t.Parallel()
	w := withholdingOn(sepsis())
	cl, key := answeredBy(t, w.c, nil, w), w.c.Key("ada")
	var calls errgroup.Group
	for i := range 6 {
		calls.Go(func() error {
			return second(cl.Send(t.Context(), key, "sepsis", fmt.Append(nil, i), new(wire.Bins), ""))
		})
	}
	if err := calls.Wait(); err != nil || must(cl.Team(t.Context(), key.Public())).Used != 6 {
		t.Errorf("not each was saved once (%v)", err)
	}
}

// K22
func TestAJobUnderANewKeyIsTheSameJob(t *testing.T) {
	t.Parallel()
	c, spec := busyLedger(), lt.JobSpec("sepsis", 2, 0)
	id := c.Start("ada", spec)
	c.Accept(c.Stop("ada", id))
	c.Pass(lt.RevocationMotion(c.Key("ada").Public(), c.Key("next").Public()))
	if err := c.Clone().Block(c.Train("next", spec)).Verdicts[0]; wire.ReasonOf(err) != wire.Reason_REASON_CONFLICT {
		t.Errorf("the ledger's verdict is %v", err)
	}
	ctx, cl := postingAs(t, c, "next", nil)
	if job := must(cl.Train(ctx, spec)); !slices.Equal(job.ID, id) {
		t.Error("the client started another job")
	}
}

// A9
func TestAModelWithItsScoresOwnBinsCountsOnce(t *testing.T) {
	t.Parallel()
	c := lt.New(4)
	spec := c.Spec("sepsis")
	spec.ClosesMs, spec.FinalPatienceMs, spec.Targets[0].Bins, spec.Targets[0].FinalBins = c.At.TimeMs+60_000, spec.StallMs, 2, 4
	c.Launch(spec, []uint64{10, 10, 10, 10, 10}, "ada")
	cl, key := answeredBy(t, c, nil, withholdingOn(c)), c.Key("ada")
	with := func(final *wire.Bins) *wire.Bins {
		return &wire.Bins{Edges: []float32{0.5}, Risks: []float32{0.2, 0.8}, Final: final}
	}
	resized := binfit.Resized(must(form.LayoutWith(spec, with(nil))).Binning[0], target.Tables(form.InPhase(spec, true).Targets)[0])
	for i, test := range []struct {
		final *wire.Bins
		want  uint64
	}{
		{&wire.Bins{Edges: []float32{0.11, 0.5, 0.7}, Risks: []float32{0.1, 0.3, 0.6, 0.8}}, 1},
		{resized, 1},
		{&wire.Bins{Edges: []float32{0.13, 0.5, 0.7}, Risks: []float32{0.1, 0.3, 0.6, 0.8}}, 2},
	} {
		if got := must(cl.Send(t.Context(), key, "sepsis", []byte("model"), with(test.final), "")).Tally; got != test.want {
			t.Errorf("sending %d is submission %d, not %d", i+1, got, test.want)
		}
	}
}

// F8. This machine's clock is a day ahead of the ledger's.
func TestTheDayOfAQuotaIsTheLedgers(t *testing.T) {
	at := &wire.Checkpoint{Rules: 3, TimeMs: time.Now().Add(-24 * time.Hour).UnixMilli()}
	if got := client.Today(ledger.NewView(at, nil)); got != ledger.Day(at.TimeMs) {
		t.Errorf("the day is %d, and the ledger's %d", got, ledger.Day(at.TimeMs))
	}
}

// racing orders what other members have kept just as a skip comes, and makes no block after that.
type racing struct {
	*withholding
	others *withholding
}

func (r racing) Post(ctx context.Context, signed *wire.Signed) (*wire.Moment, error) {
	if r.others.release() > 0 {
		return new(wire.Moment), nil
	}
	return r.withholding.Post(ctx, signed)
}

// A choice takes effect a block after it has used its number up.
func TestARepeatIsNotSaidToCountWhileAnEarlierChoiceTakesEffect(t *testing.T) {
	t.Parallel()
	c := lt.New(4)
	spec := c.NoisySpec("cup", 2, 0)
	spec.ClosesMs, spec.FinalPatienceMs, spec.SealedFinal, spec.NoBoard = c.At.TimeMs+3_600_000, spec.StallMs, true, true
	c.Launch(spec, nil, "ada")
	older, honest := c.Save("ada", "cup", "older"), withholdingOn(c)
	c.Save("ada", "cup", "latest")
	briefly, giveUp := context.WithCancel(t.Context())
	cutOff := honest.with(func() error { giveUp(); return errors.New("cut off") })
	if err := choosing(older)(briefly, answeredBy(t, c, c.Key("ada"), cutOff)); !errors.Is(err, client.ErrNoAnswer) {
		t.Fatalf("the choice gave %v", err)
	}
	told := must(answeredBy(t, c, c.Key("ada"), racing{honest, cutOff}).Send(t.Context(), c.Key("ada"), "cup", []byte("latest"), new(wire.Bins), ""))
	if told.Final.Counts != older {
		t.Errorf("submission %d is chosen, and the team is told: %s", older, told.Final.Words)
	}
}
