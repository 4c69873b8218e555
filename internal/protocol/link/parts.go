package link

import (
	"cmp"
	"errors"
	"io"
	"math"
	"net/http"
	"strconv"
	"time"
)

// What is on its way when a connection breaks crosses the line in vain: the router's queue, all that follows a lost packet, and half a frame.
// On a narrow line that is seconds' worth. So both ends keep it to one part in lossParts of what has come so far.
const (
	lossParts                   = 8
	shortestFrame, longestFrame = 2 << 10, 32 << 10
	shortestLimit               = 8 << 10

	limitHeader = "Tallyboard-Limit"
)

// ErrPartEnded means that an answer has as many bytes as its caller asked for.
var ErrPartEnded = errors.New("the rest of the answer was not asked for")

// A limit is how much of an answer a [Download] asks for at a time. It is 0, for all of it, until an answer has broken off.
type limit struct {
	bytes     int
	since     int           // what has come since that break
	roundTrip time.Duration // the least that any of that has taken to ask for
	isProbe   bool          // nothing has broken off: see [Download.Wary]
}

type limitKey struct{}

// afterBreak returns the limit that follows a connection which brought so many bytes.
func afterBreak(brought int) limit {
	var l limit
	l.raise(max(brought/lossParts, shortestLimit))
	return l
}

// raise lifts the limit altogether once it would save nothing.
func (l *limit) raise(to int) {
	l.bytes = max(l.bytes, to)
	if l.bytes >= queuedBytes {
		l.bytes = 0
	}
}

// notePart follows a whole part. One that took less time to come than to ask for has left the line mostly idle.
func (l *limit) notePart(asking, coming time.Duration) {
	const hardlyAWait, onANarrowLine = 20 * time.Millisecond, 30 * time.Millisecond
	if l.isProbe && coming < onANarrowLine {
		*l = limit{}
		return
	}
	l.isProbe = false
	isFirst := l.since == 0 // which waited for a new connection
	l.since, l.roundTrip = l.since+l.bytes, min(cmp.Or(l.roundTrip, asking), asking)
	if coming < l.roundTrip && l.roundTrip > hardlyAWait && !isFirst {
		l.raise(2 * l.bytes)
	} else {
		l.raise(l.since / lossParts)
	}
}

// A partReader tells the end of a part from that of its answer.
type partReader struct {
	body io.Reader
	left int
}

func (r *partReader) Read(p []byte) (int, error) {
	n, err := r.body.Read(p)
	r.left -= n
	if err != nil && r.left == 0 {
		err = ErrPartEnded
	}
	return n, err
}

// A PartWriter writes an answer in frames that begin short and grow, up to its caller's limit. HTTP/2 makes a frame of each write, and
// hands the caller nothing of one until it is whole. On a narrow line a long one would also pass for silence.
type PartWriter struct {
	to               http.ResponseWriter
	limit, sent, due int
}

// NewPartWriter returns the writer of a request's answer.
func NewPartWriter(w http.ResponseWriter, r *http.Request) *PartWriter {
	limit, err := strconv.ParseUint(r.Header.Get(limitHeader), 10, 31)
	if err != nil {
		limit = math.MaxInt
	}
	return &PartWriter{to: w, limit: max(int(limit), shortestLimit)}
}

// IsLimited reports whether the caller has asked for only so much.
func (w *PartWriter) IsLimited() bool { return w.limit < math.MaxInt }

// Write fails with [ErrPartEnded] at the limit.
func (w *PartWriter) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		if w.sent == w.limit {
			return written, ErrPartEnded
		}
		if w.due == 0 {
			w.due = min(max(w.sent/lossParts, shortestFrame), longestFrame, w.limit-w.sent)
		}
		var n int
		n, err = w.to.Write(p[written:min(written+w.due, len(p))])
		written, w.sent, w.due = written+n, w.sent+n, w.due-n
		if w.sent >= lossParts*longestFrame {
			w.due = 0 // such writes need no flush, and none is cut that fits a frame
		} else if w.due == 0 && err == nil {
			err = http.NewResponseController(w.to).Flush()
		}
	}
	return written, err
}
