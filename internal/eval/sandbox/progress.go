package sandbox

import (
	"slices"
	"sync"
	"time"
)

// Progress is what a model's runs on one set of records have done so far. The zero value is nothing.
// It is for one run at a time, but what reads from a child can outlast its run, and so it has a lock.
type Progress struct {
	// Only the run's own goroutine uses these two.
	used      time.Duration // of processor time, since the model was loaded
	searchEnd int           // of the last records that crashed the runtime together

	mu          sync.Mutex
	records     int // the first so many are predicted
	predictions Predictions
}

// add keeps those predictions of a request's records that come next. No record's is ever replaced.
func (p *Progress) add(req *request, predictions *Predictions) {
	p.mu.Lock()
	defer p.mu.Unlock()
	part, size := req.asked(), req.recordReplyBytes()
	switch {
	case p.records < part.From || p.records >= part.To:
		return
	case p.records == 0 && part.To == req.Records:
		p.predictions = *predictions
	default:
		kept := slices.Grow(p.predictions.encoded, (req.Records-p.records)*size)
		p.predictions = Predictions{encoded: append(kept, predictions.encoded[(p.records-part.From)*size:]...), size: predictions.size}
	}
	p.records = part.To
}

// get returns the predictions so far, and of how many records those are.
func (p *Progress) get() (*Predictions, int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return new(p.predictions), p.records
}

// An outflow sends a child's reply in order, as its threads finish their batches. The last batch is left to the
// handler's caller, so the parent has no whole reply before the padding is done. It is safe for concurrent use.
type outflow struct {
	req   *request
	reply []byte

	mu   sync.Mutex
	next int         // the first record that has not been sent
	done map[int]int // the ends of the batches that wait for an earlier one, by their first records
}

// finished notes that the reply has the predictions of some records. It sends nothing unless the request streams.
func (o *outflow) finished(part span) error {
	if !o.req.Streams || part.To == o.req.asked().To {
		return nil
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.done[part.From] = part.To
	ready := o.rest()
	for o.done[o.next] != 0 {
		from := o.next
		o.next = o.done[from]
		delete(o.done, from)
	}
	_, err := o.req.parent.Write(ready[:len(ready)-len(o.rest())])
	return err
}

// rest returns what has not been sent. The caller holds the lock, or is the only thread left.
func (o *outflow) rest() []byte {
	return o.reply[(o.next-o.req.asked().From)*o.req.recordReplyBytes():]
}
