package recovery

import "time"

// A pace is how slowly a snapshot may come. A liar could send a part now and then for hours. So each source has a time by which it
// may fall behind, and is given more only once an honest one may have needed more. It is for one goroutine.
type pace struct {
	allowed time.Duration
	perPart time.Duration // what each part earns

	slow     int           // sources that have run out of time at this pace
	quickest time.Duration // the least that any of those took for a part, on average

	waited time.Duration // for the latest source
	parts  int           // that it was asked for
}

// newPace never cuts off a source that keeps to 10 MiB a second, however large the state.
func newPace() *pace { return &pace{allowed: partTimeout, perPart: partTimeout / 100} }

// ranOut notes that the latest source was cut off.
func (p *pace) ranOut() {
	if took := p.waited / time.Duration(max(p.parts, 1)); p.slow == 0 || took < p.quickest {
		p.quickest = took
	}
	p.slow++
}

// allowMore doubles the times. If more than f sources were slow, one was honest, so the quickest shows what the line carries, and no liar can make that less.
func (p *pace) allowMore(faulty int) {
	p.allowed = min(2*p.allowed, 24*time.Hour)
	p.perPart = max(p.perPart, p.allowed/100)
	if p.slow > faulty {
		p.perPart = max(p.perPart, 2*p.quickest)
	}
	p.slow = 0
}

// earning returns a next that cuts its source off once that has used up its time. Each part earns some, and no more than the allowed
// time can be saved up. A part is asked for only once the last was full and true. The time that this member takes to store one is not the source's.
func earning[T any](p *pace, cutOff func(), next func() (T, error)) func() (T, error) {
	left := p.allowed
	p.waited, p.parts = 0, 0
	return func() (T, error) {
		asked, stall := time.Now(), time.AfterFunc(left, cutOff)
		defer stall.Stop()
		part, err := next()
		took := time.Since(asked)
		p.waited, p.parts = p.waited+took, p.parts+1
		left = min(left-took+p.perPart, p.allowed)
		return part, err
	}
}
