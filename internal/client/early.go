package client

import (
	"bufio"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

// These bound the reports that are fetched on one member's word. Any more are fetched once a quorum has sealed them.
const mostExpected, mostExpectedBytes = 4096, 32 << 20

// lagLimit is how long after a seal is seen the near member has to give its receipt. Members 80 ms apart need half of that.
const lagLimit = 200 * time.Millisecond

// Reports cost less in one batch. But if they take longer than slowReports to come, the check begins without their last quarter.
const slowReports = 250 * time.Millisecond

// An earlyCheck checks a receipt while the ledger is still sealing and publishing its score.
//
// It asks one near member for the reports as that vouches for them, and for the plaintext and its shares as soon as that has
// decrypted them. Nothing but time depends on that member: if it fails, the wait ends with the receipt of the published score.
type earlyCheck struct {
	*Client
	ctx     context.Context // the wait's
	id      []byte
	show    func(*Receipt)
	telling sync.Mutex // held while the caller is told of anything

	// asking ends once the score is published, when any member can give a receipt.
	asking     context.Context
	stopAsking context.CancelFunc
	begun      bool // for follow's goroutine
	running    sync.WaitGroup
	checked    *Receipt // set before running ends

	pieces link.Pieces // the reports that have come
	// fetching ends when no more of them will come on the near member's word.
	fetching     context.Context
	stopFetching context.CancelFunc
	received     atomic.Int64 // of those

	sealed        chan struct{}
	seal          *Status // set before sealed is closed
	sealedReports func() ([][]byte, error)
}

func newEarlyCheck(ctx context.Context, c *Client, id []byte, show func(*Receipt)) *earlyCheck {
	e := &earlyCheck{Client: c, ctx: ctx, id: id, show: show, sealed: make(chan struct{})}
	e.asking, e.stopAsking = context.WithCancel(ctx)
	e.fetching, e.stopFetching = context.WithCancel(link.WithProgress(c.line.Counting(ctx), &e.received))
	e.sealedReports = sync.OnceValues(func() ([][]byte, error) {
		began := time.Now()
		e.awaitVouched()
		isLate := time.Since(began) > 3*downloadDelay // so one more round trip hardly matters
		return c.reports(ctx, &e.pieces, e.seal.Tally, e.seal.sealed, isLate)
	})
	return e
}

// hear takes each status of the submission, in order.
func (e *earlyCheck) hear(status *Status) {
	if e.seal == nil && status.sealed != nil {
		e.seal = status
		close(e.sealed)
		if !e.begun {
			e.stopFetching()
		}
		go e.sealedReports() // they are most of a receipt
	}
	if !e.begun && (status.Stage == ledger.Collecting || status.Stage == ledger.Decrypting) {
		e.begun = true
		e.running.Go(func() { e.run(status) })
	}
}

// finish returns the receipt that has been shown, or nil. It waits for one that is on its way, or is being checked.
func (e *earlyCheck) finish() *Receipt {
	e.stopAsking()
	e.running.Wait()
	if e.begun && e.ctx.Err() == nil {
		_, _ = e.sealedReports() // so that the next call does not wait behind them; it reports their failure
	}
	return e.checked
}

// run asks the near member at once, and if need be another after the seal. So a submission that waits in a long queue holds no call open.
func (e *earlyCheck) run(saved *Status) {
	m, roster := e.nearFirst()[0], e.Trust().Epoch()
	r, err := e.askAhead(m, &wire.EarlyRequest{Tally: saved.Tally, MinHeight: saved.Height})
	if !wait.On(e.ctx, e.sealed) {
		return
	}
	if err != nil && e.asking.Err() == nil {
		m, roster = e.nearFirst()[0], e.Trust().Epoch()
		r, err = e.getReceipt(e.asking, m, &wire.EarlyRequest{Tally: saved.Tally, MinHeight: e.seal.Height})
	}
	if err == nil {
		e.checkAndShow(m, r, roster)
	}
}

// getReceipt gives up when patience ends, unless the answer is on its way by then. On a narrow line it would otherwise cross twice.
func (e *earlyCheck) getReceipt(patience context.Context, m *member, request *wire.EarlyRequest) (*wire.Receipt, error) {
	var received atomic.Int64
	ctx, cancel := context.WithCancel(link.WithProgress(e.line.Counting(e.ctx), &received))
	defer cancel()
	defer context.AfterFunc(patience, func() {
		e.line.WhileComing(ctx, &received, 0)
		cancel()
	})()
	return m.api.GetEarlyReceipt(ctx, request)
}

// askAhead has a member's reports fetched and checked, and returns its receipt in outline.
// One that lags behind the others, or fails, is no longer the nearest.
func (e *earlyCheck) askAhead(m *member, request *wire.EarlyRequest) (r *wire.Receipt, err error) {
	ctx, cancel := e.untilLagging(func() {})
	defer cancel()
	expected, err := m.api.GetExpected(ctx, request)
	if len(expected.GetCohort()) > mostExpected {
		err = errFalse
	}
	if err == nil {
		hashes := make(chan [][]byte, 1)
		go e.fetchVouched(m, request, expected.Cohort, hashes)
		go e.checkAhead(request.Tally, expected, hashes)
		ctx, cancel := e.untilLagging(func() { _, _ = e.sealedReports() }) // only their time matters here
		defer cancel()
		r, err = e.getReceipt(ctx, m, request)
	} else {
		e.stopFetching()
	}
	if err != nil && link.RetryAfter(err) == 0 {
		e.passOver(m)
	}
	return r, err
}

// untilLagging returns a context that ends soon after the seal, and then the end of some work that an answer may wait behind.
func (e *earlyCheck) untilLagging(work func()) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(e.ctx)
	go func() {
		defer cancel()
		if wait.On(ctx, e.sealed) {
			work()
			wait.For(ctx, lagLimit)
		}
	}()
	return ctx, cancel
}

// checkAndShow gives a receipt the reports of the seal that the wait has seen to be current, so none with another seal passes.
func (e *earlyCheck) checkAndShow(from *member, r *wire.Receipt, roster uint32) {
	var checked *Receipt
	r.Reports = nil
	err := e.complete(e.ctx, wire.Encode(r), e.id, func(context.Context, *outline) ([][]byte, error) { return e.sealedReports() }, func(whole []byte) (err error) {
		checked, err = e.verify(whole, &wire.ReceiptRequest{Submission: e.id}, roster)
		return err
	})
	if err != nil {
		if e.ctx.Err() == nil && !errors.Is(err, ErrNoAnswer) && wire.ReasonOf(err) != wire.Reason_REASON_FORK {
			from.fail(falseAnswer(err))
		}
		return
	}
	err = e.follow(e.asking, checked.mark())
	if err != nil && e.asking.Err() != nil && e.ctx.Err() == nil { // the score has been published meanwhile
		err = e.witness(e.ctx, checked.mark())
	}
	if err != nil {
		return
	}
	e.telling.Lock()
	defer e.telling.Unlock()
	e.checked = checked
	e.show(checked)
}

// awaitVouched lets the reports that are on their way at the seal come, for as long as a download would before it tried another member.
func (e *earlyCheck) awaitVouched() {
	defer e.stopFetching()
	ctx, cancel := context.WithCancel(e.fetching)
	defer cancel()
	go func() {
		e.line.WhileComing(ctx, &e.received, 2*downloadDelay)
		cancel()
	}()
	e.pieces.Await(ctx, e.seal.sealed, 0)
}

// fetchVouched takes the reports of a cohort as a member vouches for them, and sends their hashes once that has named them all.
func (e *earlyCheck) fetchVouched(m *member, first *wire.EarlyRequest, cohort []uint32, named chan<- [][]byte) {
	defer e.stopFetching()
	hashes, request := make([][]byte, len(cohort)), proto.CloneOf(first)
	readPage := func(body *bufio.Reader) error {
		encoded, err := link.AppendField(nil, body, 2*wire.PiecesInAPage*wire.HashSize)
		if err != nil {
			return err
		}
		page, err := wire.Decode[wire.Seal](encoded)
		if err != nil || len(page.Cohort) == 0 || len(page.Cohort) != len(page.Reports) {
			return errors.New("no more reports will come before the seal")
		}
		for i, seat := range page.Cohort {
			if place, isAsked := slices.BinarySearch(cohort, seat); isAsked {
				hashes[place] = page.Reports[i]
			}
		}
		request.Held += uint32(len(page.Cohort))
		if int(request.Held) >= len(cohort) && !slices.ContainsFunc(hashes, func(hash []byte) bool { return hash == nil }) {
			named <- hashes
		}
		return e.pieces.ReadPage(bufio.NewReader(io.LimitReader(body, mostExpectedBytes-e.received.Load()+int64(body.Buffered()))), page.Reports)
	}
	for err := error(nil); err == nil && int(request.Held) < len(cohort); {
		err = m.link.Get(e.fetching, wireconnect.PublicServiceGetVouchedProcedure, request, 0, readPage)
	}
}

// checkAhead fetches the panel's records while the hospitals work. It checks the reports once they are named, by the member or by the seal.
// Its failures are no verdict, which only the receipt's check gives.
func (e *earlyCheck) checkAhead(number uint64, expected *wire.Expected, named <-chan [][]byte) {
	o, err := e.openOutline(expected.StateProof, number, e.id)
	if err != nil || o.isWide {
		return
	}
	stateProof, err := e.fill(e.ctx, o)
	if err != nil {
		return
	}
	seal := &wire.Seal{Cohort: expected.Cohort}
	select {
	case seal.Reports = <-named:
	case <-e.sealed:
	case <-e.ctx.Done():
		return
	}
	if wait.Closed(e.sealed) {
		seal.Cohort, seal.Reports = e.seal.cohort, e.seal.sealed
	}
	briefly, cancel := context.WithTimeout(e.ctx, slowReports)
	defer cancel()
	if !e.pieces.Await(briefly, seal.Reports, 0) && !e.pieces.Await(e.ctx, seal.Reports, len(seal.Reports)/4) {
		return
	}
	awaitReport := func(hash []byte) ([]byte, error) {
		e.pieces.Await(e.ctx, [][]byte{hash}, 0)
		report, _ := e.pieces.Get([][]byte{hash})
		return report[0], e.ctx.Err()
	}
	reports, _ := e.pieces.Get(seal.Reports)
	_ = e.receipts.CheckAhead(number, stateProof, seal, reports, awaitReport, receipt.Options{FindModel: e.HeldModel})
}
