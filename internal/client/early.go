package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

// mostExpectedBytes bounds the reports that are fetched on one member's word. Any more are fetched once a quorum has sealed them.
const mostExpectedBytes = 32 << 20

// lagLimit is how long after a seal is seen the near member has to give its receipt. Members 80 ms apart need half of that.
const lagLimit = 200 * time.Millisecond

// An earlyCheck checks a receipt while the ledger is still sealing and publishing its score.
//
// It asks one near member for the reports as soon as that has them all, and for the plaintext and its shares as soon as that has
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

	fetched  chan struct{} // nil unless reports are expected; closed when they have come, or will not
	flow     *link.Flow    // of those, set with fetched
	expected sync.Map      // those reports, by their hashes as strings

	sealed        chan struct{}
	seal          *Status // set before sealed is closed
	sealedReports func() ([][]byte, error)
}

func newEarlyCheck(ctx context.Context, c *Client, id []byte, show func(*Receipt)) *earlyCheck {
	e := &earlyCheck{Client: c, ctx: ctx, id: id, show: show, sealed: make(chan struct{})}
	e.asking, e.stopAsking = context.WithCancel(ctx)
	e.sealedReports = sync.OnceValues(func() ([][]byte, error) {
		reports := e.held(e.seal.sealed)
		return reports, c.fillReports(ctx, e.seal.Tally, e.seal.sealed, reports)
	})
	return e
}

// hear takes each status of the submission, in order.
func (e *earlyCheck) hear(status *Status) {
	if e.seal == nil && status.sealed != nil {
		e.seal = status
		close(e.sealed)
	}
	if !e.begun && (status.Stage == ledger.Collecting || status.Stage == ledger.Decrypting) {
		e.begun = true
		e.running.Go(func() { e.run(status) })
	}
	if status.Stage == ledger.Published && !e.begun {
		go e.sealedReports()
	}
}

// finish returns the receipt that has been shown, or nil. It waits for one that has come and is being checked.
func (e *earlyCheck) finish() *Receipt {
	e.stopAsking()
	e.running.Wait()
	return e.checked
}

// run asks the near member at once, and if need be another after the seal. So a submission that waits in a long queue holds no call open.
func (e *earlyCheck) run(saved *Status) {
	m, roster := e.nearFirst()[0], e.Trust().Epoch()
	r, err := e.askAhead(m, &wire.EarlyRequest{Tally: saved.Tally, MinHeight: saved.Height})
	if !await(e.ctx, e.sealed) {
		return
	}
	e.awaitExpected()
	go e.sealedReports() // they are most of a receipt
	if err != nil {
		m, roster = e.nearFirst()[0], e.Trust().Epoch()
		r, err = m.api.GetEarlyReceipt(e.asking, &wire.EarlyRequest{Tally: saved.Tally, MinHeight: e.seal.Height})
	}
	if err == nil {
		e.checkAndShow(m, r, roster)
	}
}

// await reports whether an event came before ctx ended.
func await(ctx context.Context, event <-chan struct{}) bool {
	select {
	case <-event:
		return true
	case <-ctx.Done():
		return false
	}
}

// askAhead has a member's expected reports fetched and checked, and returns its receipt without them.
// One that lags behind the others, or fails, is no longer the nearest.
func (e *earlyCheck) askAhead(m *member, request *wire.EarlyRequest) (r *wire.Receipt, err error) {
	ctx, cancel := e.untilLagging(e.sealed)
	defer cancel()
	expected, err := m.api.GetExpected(ctx, request)
	if err == nil {
		e.fetched, e.flow = make(chan struct{}), link.NewFlow(downloadDelay)
		go e.checkAhead(m, request, expected)
		ctx, cancel := e.untilLagging(e.fetched)
		defer cancel()
		r, err = m.api.GetEarlyReceipt(ctx, request)
	}
	if err != nil && link.RetryAfter(err) == 0 {
		e.passOver(m)
	}
	return r, err
}

// untilLagging returns a context that ends soon after both the seal and an event. On a narrow line it leaves time for the answer to travel.
func (e *earlyCheck) untilLagging(event <-chan struct{}) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(e.asking)
	go func() {
		defer cancel()
		if !await(ctx, e.sealed) {
			return
		}
		sealed := time.Now()
		if await(ctx, event) {
			wait.For(ctx, lagLimit+time.Since(sealed)/2)
		}
	}()
	return ctx, cancel
}

// checkAndShow gives a receipt the reports of the seal that the wait has seen to be current, so none with another seal passes.
func (e *earlyCheck) checkAndShow(from *member, r *wire.Receipt, roster uint32) {
	reports, err := e.sealedReports()
	if err != nil {
		return
	}
	r.Reports = reports
	checked, err := e.verify(wire.Encode(r), e.id, roster, false)
	if err != nil {
		from.fail(falseAnswer(err))
		return
	}
	if e.follow(e.asking, checked.mark()) != nil {
		return
	}
	e.telling.Lock()
	defer e.telling.Unlock()
	e.checked = checked
	e.show(checked)
}

// awaitExpected gives expected reports that are on their way as long as any download gets, before others are asked for them.
func (e *earlyCheck) awaitExpected() {
	for isComing := e.fetched != nil; isComing; isComing = !e.flow.Stalls() {
		select {
		case <-time.After(e.patienceFor(e.nearFirst()[0], &e.downloads)):
		case <-e.fetched:
			return
		case <-e.ctx.Done():
			return
		}
	}
}

// held returns the reports with these hashes, with nil for each that has not come.
func (e *earlyCheck) held(hashes [][]byte) [][]byte {
	reports := make([][]byte, len(hashes))
	for i, hash := range hashes {
		if report, has := e.expected.Load(string(hash)); has {
			reports[i] = report.([]byte)
		}
	}
	return reports
}

func (e *earlyCheck) checkAhead(m *member, request *wire.EarlyRequest, expected *wire.Expected) {
	hashes := expected.Seal.GetReports()
	err := e.fetchExpected(m, request, hashes)
	close(e.fetched)
	if err == nil {
		_ = e.receipts.CheckAhead(request.Tally, expected, e.held(hashes), receipt.Options{FindModel: e.HeldModel}) // the receipt's check gives the verdict
	}
}

func (e *earlyCheck) fetchExpected(m *member, request *wire.EarlyRequest, hashes [][]byte) error {
	for from, size := 0, 0; from < len(hashes); {
		if _, has := e.expected.Load(string(hashes[from])); has {
			from++
			continue
		}
		began := time.Now()
		page, err := m.api.GetReports(e.flow.Counting(e.ctx), &wire.ReportsRequest{Tally: request.Tally, From: uint32(from), Count: uint32(len(hashes) - from), MinHeight: request.MinHeight, Expected: true})
		if err == nil {
			err = checkPage(page, hashes[from:])
		}
		if err != nil {
			return err
		}
		e.downloads.observe(time.Since(began))
		for _, report := range page.Reports {
			size += len(report)
			if size > mostExpectedBytes {
				return errors.New("the reports are too large to fetch before their seal")
			}
			e.expected.Store(string(hashes[from]), report)
			from++
		}
	}
	return nil
}
