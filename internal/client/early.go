package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

// mostExpectedBytes bounds the reports that are fetched on one member's word. Any more are fetched once a quorum has sealed them.
const mostExpectedBytes = 32 << 20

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

	fetched  chan struct{} // for run's goroutine: closed when the expected reports have come, or will not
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

// run tries at once, and again after the seal. So a submission that waits in a long queue holds no call open.
func (e *earlyCheck) run(saved *Status) {
	checked, err := e.try(saved)
	if err != nil && e.awaitSeal() == nil && e.asking.Err() == nil {
		checked, err = e.try(e.seal)
	}
	if err != nil {
		e.awaitExpected()
		return
	}
	e.telling.Lock()
	defer e.telling.Unlock()
	e.checked = checked
	e.show(checked)
}

func (e *earlyCheck) awaitSeal() error {
	select {
	case <-e.sealed:
		return nil
	case <-e.ctx.Done():
		return context.Cause(e.ctx)
	}
}

func (e *earlyCheck) try(known *Status) (*Receipt, error) {
	m, roster := e.nearFirst()[0], e.Trust().Epoch()
	request := &wire.EarlyRequest{Tally: known.Tally, MinHeight: known.Height}
	expected, err := m.api.GetExpected(e.asking, request)
	if err != nil {
		if known.Stage == ledger.Collecting && e.asking.Err() != nil && e.ctx.Err() == nil {
			m.bench(0) // it has sat on the call from the seal to the publication
		}
		if wait.Closed(e.sealed) {
			go e.sealedReports() // they are most of a receipt
		}
		return nil, err
	}
	e.fetched = make(chan struct{})
	go e.checkAhead(m, request, expected, e.fetched)
	r, err := m.api.GetEarlyReceipt(e.asking, request)
	if err != nil {
		return nil, err
	}
	// The reports are those of the seal that the wait has seen to be current, so no receipt with another seal passes.
	if err := e.awaitSeal(); err != nil {
		return nil, err
	}
	e.awaitExpected()
	r.Reports, err = e.sealedReports()
	if err != nil {
		return nil, err
	}
	checked, err := e.verify(wire.Encode(r), e.id, roster, false)
	if err != nil {
		m.fail(falseAnswer(err))
		return nil, err
	}
	return checked, e.follow(e.asking, checked.mark())
}

// awaitExpected gives expected reports that are on their way as long as any download gets, before others are asked for them.
func (e *earlyCheck) awaitExpected() {
	if e.fetched == nil {
		return
	}
	select {
	case <-e.fetched:
	case <-time.After(e.patienceFor(e.nearFirst()[0], &e.downloads)):
	case <-e.ctx.Done():
	}
	e.fetched = nil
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

func (e *earlyCheck) checkAhead(m *member, request *wire.EarlyRequest, expected *wire.Expected, fetched chan<- struct{}) {
	hashes := expected.Seal.GetReports()
	err := e.fetchExpected(m, request, hashes)
	close(fetched)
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
		page, err := m.api.GetReports(e.ctx, &wire.ReportsRequest{Tally: request.Tally, From: uint32(from), Count: uint32(len(hashes) - from), MinHeight: request.MinHeight, Expected: true})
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
