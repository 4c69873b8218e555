package sandbox

import (
	"slices"
	"sync"
)

// progress is what a run's children have predicted so far. What reads from a child can outlast the run, and so it has a lock.
type progress struct {
	mu          sync.Mutex
	records     int // the first so many are predicted
	predictions Predictions
}

// add keeps those predictions of a request's records that come next. No record's is ever replaced.
func (p *progress) add(req *request, predictions *Predictions) {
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
func (p *progress) get() (*Predictions, int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return new(p.predictions), p.records
}
