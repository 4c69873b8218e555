package tallies

// These are in reviews, of which there are four a second.
const (
	// sealsKept is about how long a seal counts as recent: well over a report's way to the ledger and back.
	sealsKept = 24
	// The window stands for a while after the member was starved, and then takes a while to reach its full speed.
	standFor   = 16
	speedUpFor = 32
)

// These are in tallies.
const (
	leastWindow = 6
	fastestStep = 8 // in one review; three times the peak of a rush
	lookAhead   = 8 // past the newest tally, so that a new one never waits for the next review
	// On a wide panel those two are as many as have windowReports, down to narrowestWindow. Every hospital holds the model of each in memory.
	windowReports, narrowestWindow = 2048, 3
)

// window is the last tally that this member advises hospitals to start on. It never goes back.
//
// A score needs its slowest hospital. The others would run ahead of that one by the whole queue, and
// on a machine that is full their reports would take the cores that it and the oldest tallies need.
// So while the member is starved, the window covers only enough of the queue to keep seals coming.
// Otherwise it moves on by itself, slowly at first, since a wait for an absent hospital should idle nobody.
type window struct {
	tally  uint64
	newest uint64  // at the last review
	sealed uint64  // how many tallies had left the queue by then
	recent float64 // how many of those did so lately
	speed  int     // from -standFor to speedUpFor

	seats   int // on the panel of the newest tally
	skipped int // the reviews that have passed it by since the last
}

// advance is for each review. The queue is ledger.View.Queue, and newest the number of the last tally.
func (h *window) advance(queue []uint64, newest uint64, starved bool) {
	sealed := newest - uint64(len(queue))
	// A final's tallies all begin at once, and most are not in the queue yet. Those have not left it.
	if h.tally != 0 {
		h.recent += float64(min(sealed-min(h.sealed, sealed), h.newest-h.sealed+lookAhead)) - h.recent*min(float64(1+h.skipped)/sealsKept, 1)
	}
	most := max(windowReports/max(h.seats, 1), narrowestWindow)
	arrivals := newest > h.newest
	h.sealed, h.newest, h.skipped = sealed, newest, 0

	furthest := newest + uint64(min(lookAhead, most))
	switch {
	case starved:
		h.speed = -standFor
	case h.speed < 0 || arrivals || h.tally < furthest:
		h.speed = min(h.speed+1, speedUpFor)
	case h.speed > 0:
		h.speed-- // so that a burst after a quiet time is not all let through before it can starve anything
	}
	step := (fastestStep*max(h.speed, 0) + speedUpFor - 1) / speedUpFor
	h.tally = max(h.tally, min(h.tally+uint64(step), furthest))

	if window := min(leastWindow, most) + int(h.recent); window <= len(queue) {
		h.tally = max(h.tally, queue[window-1])
	} else {
		h.tally = max(h.tally, newest+uint64(window-len(queue)))
	}
}
