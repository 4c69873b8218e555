package tallies

import "cmp"

// sealsKept is about how many reviews, of which there are four a second, a seal counts as recent for: well over a report's way to the ledger and back.
const sealsKept = 24

// For each report that it has checked a member makes room for another, or for growth more if it has cores to spare.
// In each review it does so for leastReports, unless a quarter of the panel has committed within about restingReviews. Their reports are then on the way.
const growth, leastReports, restingReviews = 2, 40, 16

// These are in tallies.
const (
	leastWindow = 6
	lookAhead   = 8 // past the newest tally, so that a new one never waits for the next review
	// On a wide panel those two are as many as have windowReports, down to narrowestWindow. Every hospital holds the model of each in memory.
	windowReports, narrowestWindow = 768, 2
)

// window is the last tally that this member advises hospitals to start on. It never goes back.
//
// A score needs its slowest hospital. The others would run ahead of that one by the whole queue, and
// on a machine that is full their reports would take the cores that it and the oldest tallies need.
// So while the member is starved, the window covers only enough of the queue to keep seals coming.
// Otherwise it grows with the checks, as TCP's does with its acknowledgements. So a wait for a slow or absent
// hospital idles nobody, and a burst is not all let through before its first reports can starve anything.
type window struct {
	tally  uint64
	newest uint64  // at the last review
	sealed uint64  // how many tallies had left the queue by then
	recent float64 // how many of those did so lately
	room   int     // for reports past it, short of a whole tally's

	seats     int     // on the panel of the newest tally
	skipped   int     // the reviews that have passed it by since the last
	checked   int     // the reports for which its checks have made room since then
	committed float64 // the hospitals that have done so lately, once for each tally
}

// advance is for each review. The queue is ledger.View.Queue, and newest the number of the last tally.
func (h *window) advance(queue []uint64, newest uint64, starved bool) {
	sealed := newest - uint64(len(queue))
	// A final's tallies all begin at once, and most are not in the queue yet. Those have not left it.
	if h.tally != 0 {
		h.recent += float64(min(sealed-min(h.sealed, sealed), h.newest-h.sealed+lookAhead)) - h.recent*min(float64(1+h.skipped)/sealsKept, 1)
	}
	seats := cmp.Or(h.seats, windowReports) // the first tally of all may be on the widest panel
	most := max(windowReports/seats, narrowestWindow)
	h.committed -= h.committed * min(float64(1+h.skipped)/restingReviews, 0.5)
	if furthest := newest + uint64(min(lookAhead, most)); !starved && h.tally < furthest {
		h.room += h.checked
		if h.committed < float64(seats)/4 {
			h.room += leastReports * (1 + h.skipped)
		}
		h.tally, h.room = min(h.tally+uint64(h.room/seats), furthest), h.room%seats
	}
	h.sealed, h.newest, h.skipped, h.checked = sealed, newest, 0, 0

	if window := min(leastWindow, most) + int(h.recent); window <= len(queue) {
		h.tally = max(h.tally, queue[window-1])
	} else {
		h.tally = max(h.tally, newest+uint64(window-len(queue)))
	}
}
