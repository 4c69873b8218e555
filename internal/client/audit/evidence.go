package audit

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	longwork "github.com/tallyboard/tallyboard/internal/host/progress"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// maxFetches keeps an audit from crowding out the members' other work.
const maxFetches = 8

// each runs a check of evidence n times, a few at once, and adds its errors to the findings in order.
func (a *auditor) each(ctx context.Context, c *Check, n int, check func(ctx context.Context, i int) error) {
	errs := make([]error, n)
	checking := longwork.Begin(ctx, "checking "+c.Name, n)
	defer checking.End()
	var group errgroup.Group
	group.SetLimit(min(runtime.GOMAXPROCS(0), maxFetches))
	for i := 0; i < n && ctx.Err() == nil; i++ {
		group.Go(func() error {
			errs[i] = a.insist(ctx, a.limit, func(ctx context.Context) error { return check(ctx, i) })
			checking.Add(1)
			return nil
		})
	}
	_ = group.Wait()
	for _, err := range errs {
		if err != nil {
			c.find("%v", err)
		}
	}
}

// insist runs one check of evidence. An auditor that is cut off knows nothing against the members, and nor does one on a slow link.
// So a lack of evidence counts only if over f members fail to give it, twice, and they answer another call after each try. Otherwise the audit is given up.
func (a *auditor) insist(ctx context.Context, limit client.Limit, check func(context.Context) error) (err error) {
	within := func(limit client.Limit, call func(context.Context) error) error {
		ctx, cancel := limit(ctx)
		defer cancel()
		return call(ctx)
	}
	for range 2 {
		err = within(limit, check)
		if ctx.Err() != nil {
			return nil // it was cut short, and [Run] claims nothing for it
		}
		if !errors.Is(err, client.ErrNoAnswer) {
			return err
		}
		if cutOff := within(a.limit, a.Client.CatchUp); cutOff != nil {
			a.giveUp(cutOff)
			return nil
		}
	}
	if errors.Is(err, client.ErrStillWaiting) {
		a.giveUp(fmt.Errorf("some evidence did not come in time, which a slow link can cause, so give a longer --timeout: %w", err))
		return nil
	}
	return err
}

func (a *auditor) scores(ctx context.Context) Check {
	published := slices.DeleteFunc(a.record.inOrder(), func(t *wire.Tally) bool { return t.Result == nil || t.Job != nil })
	reports := lists.SumOf(published, func(t *wire.Tally) int { return len(t.Seal.GetReports()) })
	c := Check{Name: "scores", Claim: fmt.Sprintf(
		"each of %d scores is exactly the plaintext of its cohort's sum: all %d reports and every share were checked, as in a receipt", len(published), reports)}
	c.Claim += a.inferenceClaim(published)
	checkpoints := checkpoint.NewVerifier(a.Trust)
	a.each(ctx, &c, len(published), func(ctx context.Context, i int) error {
		kind := "score"
		if published[i].Proof != nil && a.modelOf(published[i]) != nil {
			kind = "score with its model"
		}
		if err := a.once(kind, published[i], func() error { return a.score(ctx, checkpoints, published[i]) }); err != nil {
			return fmt.Errorf("the score of tally %d: %w", published[i].Number, err)
		}
		return nil
	})
	return c
}

// score has the client check a receipt, and then sees that it is about the tally that the replay gave.
func (a *auditor) score(ctx context.Context, checkpoints *checkpoint.Verifier, replayed *wire.Tally) error {
	fetch := a.Client.ReceiptWithoutInference
	if replayed.Step != nil { // whose proofs take no model
		fetch = a.Client.Receipt
	}
	fetched, err := fetch(ctx, replayed.Id)
	if err != nil {
		return err
	}
	receipt, err := wire.Decode[wire.Receipt](fetched.Data)
	if err != nil {
		return err
	}
	at, state, err := checkpoints.StateProof(receipt.StateProof)
	if err != nil {
		return err
	}
	if proved, err := ledger.NewView(at, state).Tally(receipt.Tally); err != nil || !proto.Equal(proved, replayed) {
		return errors.New("its receipt comes from another history, so a quorum has signed two")
	}
	return nil
}

func (a *auditor) lies(ctx context.Context) Check {
	n := len(a.record.lies)
	c := Check{Name: "lies", Claim: fmt.Sprintf("each of the %d lies on record is borne out by its evidence", n)}
	var unchecked atomic.Int64
	a.each(ctx, &c, n, func(ctx context.Context, i int) error {
		lie := a.record.lies[fmt.Sprint(i+1)]
		if err := a.once("lie", lie, func() error { return a.lie(ctx, lie) }); err == errNoModel {
			unchecked.Add(1)
		} else if err != nil {
			return fmt.Errorf("lie %d, by %s: %w", i+1, lie.GetLiar().GetName(), err)
		}
		return nil
	})
	if unchecked.Load() > 0 {
		c.Claim += fmt.Sprintf(", except that %d are about proofs of inference for models that this audit was not given, and rest on the word of f+1 members", unchecked.Load())
	}
	return c
}

func (a *auditor) lie(ctx context.Context, lie *wire.Lie) error {
	if len(lie.GetEvidence()) == 0 {
		return nil // any lie but a false report or decryption share is proved on the ledger, and the replay has judged it again
	}
	v := a.view()
	t, err := v.Tally(lie.Tally)
	if err != nil {
		return err
	}
	if format, changed := a.record.formats[t.Number]; changed && lie.At.GetHeight() <= a.record.gap.Base {
		t = proto.CloneOf(t)
		t.ReportFormat = format
	}
	terms, err := v.Terms(t)
	if err != nil {
		return err
	}
	blob, err := a.Client.Evidence(ctx, t.Id, lie.Evidence)
	if err != nil {
		return err
	}
	if lie.Liar.Role == wire.Role_ROLE_MEMBER {
		return a.falseShare(ctx, v, terms.Epoch, t, lie.Liar.Name, blob)
	}
	sent, err := a.sentReport(v, t, lie.Liar.Name, blob, true)
	if err != nil {
		return err
	}
	if _, errs := terms.Key.CheckReports([]tally.SentReport{sent.Row}); errs[0] != nil {
		return nil
	}
	if t.Proof != nil {
		if err := a.checkInference(lie.Liar.Name, sent); err != nil {
			return unless(err, proving.ErrFalse)
		}
	}
	return errors.New("the report that is held against it is good")
}

func unless(err, expected error) error {
	if errors.Is(err, expected) {
		return nil
	}
	return err
}

// sentReport checks that a hospital signed this blob as its report on a tally.
// One that it is accused over may be from before the tally's noise was widened.
func (a *auditor) sentReport(v *ledger.View, t *wire.Tally, hospital string, blob []byte, accused bool) (sent proving.Sent, err error) {
	sent.Form, err = v.Form(t, hospital)
	if err != nil {
		return sent, err
	}
	report, author, err := form.ParseReport(a.Trust.ID, blob)
	if err != nil {
		return sent, err
	}
	if accused {
		sent.Form = sent.Form.AsBeforeWidening(report)
	}
	sent.Report = report
	sent.Row, err = sent.Form.Sent(report, author)
	return sent, err
}

func (a *auditor) falseShare(ctx context.Context, v *ledger.View, keyEpoch uint32, t *wire.Tally, liar string, blob []byte) error {
	roster, err := v.Roster()
	if err != nil {
		return err
	}
	signed, err := wire.Decode[wire.Signed](blob)
	if err != nil {
		return err
	}
	claimed, err := wire.Decode[wire.Share](signed.Payload)
	if err != nil {
		return err
	}
	key, err := v.KeyAsShared(keyEpoch, claimed.Sharing)
	if err != nil {
		return err
	}
	reports, err := a.sum(ctx, v, key, t)
	if err != nil {
		return err
	}
	sum, err := form.SumAsSigned(reports, signed)
	if err != nil {
		return err
	}
	share, err := form.VerifyShare(a.Trust.ID, roster, t, sum, signed)
	if err != nil {
		return err
	}
	if identity.ByID(identity.PastAndPresent(roster), share.Member).Card.Name != liar {
		return errors.New("the share that is held against it is another member's")
	}
	if _, errs := sum.CheckShares([]tally.SentShare{share}); errs[0] == nil {
		return errors.New("the share that is held against it is good")
	}
	return nil
}

// sum does not use a receipt, since the tally may have no score yet.
func (a *auditor) sum(ctx context.Context, v *ledger.View, key *tally.Key, t *wire.Tally) (*tally.Sum, error) {
	if isSpare(t) {
		return v.SpareSum(key, t)
	}
	panel, err := v.Panel(t.Panel)
	if err != nil {
		return nil, err
	}
	sent := make([]tally.SentReport, len(t.Seal.Cohort))
	for i, seat := range t.Seal.Cohort {
		blob, err := a.Client.Evidence(ctx, t.Id, t.Seal.Reports[i])
		if err != nil {
			return nil, err
		}
		report, err := a.sentReport(v, t, panel.Seats[seat].Hospital, blob, false)
		if err != nil {
			return nil, err
		}
		sent[i] = report.Row
	}
	reports, errs := key.CheckReports(sent)
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	return key.Sum(form.SumContext(a.Trust.ID, t), reports)
}
