package delivery

import (
	"cmp"
	"sync"
	"time"
)

// Whole copies of a report cost members far less than fragments do, and save a hop, but they are nine times the bytes.
// So a hospital times some of its reports on their way, and sends whole those for which its line has room.

const (
	// hopTime is about what fragments add to a report's way, and so how long whole copies may take instead.
	// Members that are starved of cores need them most, and make a line seem narrow. One report's may then take starvedTime.
	hopTime, starvedTime = 100 * time.Millisecond, 500 * time.Millisecond
	// firstRate, in bytes a second, is assumed of a line until it has been timed.
	firstRate  = 512 << 10
	trialEvery = 2 * time.Second
	// No trial counts as shorter than this. Fragments then show room for whole copies at most, and only those for more.
	shortestTrial = hopTime / 16
	// A line that lets short bursts through looks wide to fragments. So once whole copies have been late, fragments are not
	// believed for this many times as long as they were late by, and twice that with each time in a row.
	doubtTimes, longestDoubt = 100, time.Hour
)

// An uplink is what a hospital knows of its line to the members. Its zero value is ready, and it is safe for concurrent use.
type uplink struct {
	mu        sync.Mutex
	rate      float64   // in bytes a second, or 0
	freeAt    time.Time // when it will have carried all the reports so far, at that rate
	nextTrial time.Time
	doubt     time.Duration // the last, or 0 if whole copies have been in time since
	doubtEnds time.Time
}

// rateNow needs the lock.
func (u *uplink) rateNow() float64 {
	return cmp.Or(u.rate, firstRate)
}

// room returns how many bytes the line can carry within some time, after those that it has been given, and how long those take.
func (u *uplink) room(within time.Duration) (bytes int, backlog time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	backlog = max(time.Until(u.freeAt), 0)
	return int(u.rateNow() * (within - backlog).Seconds()), backlog
}

// carry notes that so many bytes are about to leave, and reports whether they are to be timed.
func (u *uplink) carry(bytes int) (isTimed bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	now := time.Now()
	backlog := max(u.freeAt.Sub(now), 0) + time.Duration(float64(bytes)/u.rateNow()*float64(time.Second))
	u.freeAt = now.Add(min(backlog, time.Second)) // trials show a longer one, and a rate that was too low must not be paid for for ever
	if now.Before(u.nextTrial) {
		return false
	}
	u.nextTrial = now.Add(trialEvery)
	return true
}

// A trial times the copies or the fragments of one report until a quorum has them. So f members can make the line
// seem no narrower, and wider by no more than their own part. Its last two fields are under the uplink's lock.
type trial struct {
	uplink *uplink
	// leave precedes the sending of each, and reports whether they are timed. The line must be charged no sooner: a report that
	// a patient's withdrawal had stopped would show in how the next one travels.
	leave  func() bool
	bytes  int           // of a quorum's
	within time.Duration // in which whole copies should arrive; 0 for fragments

	lacking int
	took    time.Duration
}

// arrived takes how much longer than a round trip one member took to say so.
func (t *trial) arrived(delay time.Duration) {
	u := t.uplink
	u.mu.Lock()
	defer u.mu.Unlock()
	t.lacking, t.took = t.lacking-1, max(t.took, delay, shortestTrial)
	if t.lacking != 0 {
		return
	}
	// A busy moment at either end makes a line seem narrower, so a low rate is believed by halves.
	before, sample := u.rateNow(), float64(t.bytes)/t.took.Seconds()
	switch {
	case t.within > 0 && t.took > t.within:
		u.doubt = min(max(2*u.doubt, doubtTimes*(t.took-t.within)), longestDoubt)
		u.rate, u.doubtEnds = sample, time.Now().Add(u.doubt)
	case t.within > 0:
		u.rate, u.doubt = max(sample, before/2), 0
	case time.Now().After(u.doubtEnds):
		u.rate = max(sample, before/2)
	}
	u.freeAt = time.Now().Add(time.Duration(float64(max(time.Until(u.freeAt), 0)) * before / u.rateNow()))
}
