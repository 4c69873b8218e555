package link

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// A download first looks at its progress after firstLook, and each turn to another member makes that a quarter longer.
	firstLook = time.Second
	// A member's rate is measured over so many looks.
	trialLooks = 3
	// longTrial is for those that it would cost too much to leave soon: see [Download.Trials].
	longTrial = 9 * time.Second
	// A download gives a member up that has sent under slowestPull bytes a second for giveUpAfter.
	slowestPull, giveUpAfter = 8 << 10, 10 * time.Second
	// longestOutage is how long a download that is under way waits for a member that it can reach.
	longestOutage = 30 * time.Second

	offsetHeader = "Tallyboard-Offset"
)

var (
	errTooSlow = errors.New("it sent too slowly")
	errLags    = errors.New("another member may be quicker")
	errSpoilt  = errors.New("one of those that sent a part of it lied")
)

// A Download is how every party takes in bulk bytes: from one member at a time. When that one stops or drips, the next goes on
// from the same byte. A [Pull] is one of a model, and [Pieces] make one of a receipt.
type Download struct {
	Line *Line
	// Members returns those that may be asked, the best first. It may return more of them later.
	Members func() []*Link
	// Faulty is how many members of the consortium may be.
	Faulty int
	// Trials is how many members may be left at their first measurement, only to see whether another is quicker. Each such turn
	// loses the bytes in flight. Any further member that keeps sending is left for that only after longTrial.
	Trials int
	// Preparing is how long a member may take before it is first looked at.
	Preparing time.Duration
	// Rest takes all that is still missing from one member, and Held returns how many bytes have come in all.
	Rest func(context.Context, *Link) error
	Held func() int
}

// Offset returns how many bytes the caller has already, of the first blob that it asks for.
func Offset(r *http.Request) int {
	offset, _ := strconv.ParseUint(r.Header.Get(offsetHeader), 10, 31) // a caller that does not say has none
	return int(offset)
}

// downloading is a Download under way.
type downloading struct {
	Download
	look   time.Duration
	lags   map[*Link]int
	rates  map[*Link]float64 // at which each was sending when it last lagged
	failed map[*Link]error
}

// Run returns once Rest has succeeded. It fails once no member has the bytes, or none is fast enough.
func (download Download) Run(ctx context.Context) error {
	d := &downloading{Download: download, look: firstLook, lags: map[*Link]int{}, rates: map[*Link]float64{}, failed: map[*Link]error{}}
	var (
		furthest   = d.Held()
		progressed time.Time
	)
	for ctx.Err() == nil {
		members := d.candidates()
		if len(members) == 0 {
			if time.Since(progressed) > longestOutage || !d.forgiveOutages() {
				return d.failure()
			}
			wait.For(ctx, time.Second)
			continue
		}
		member := members[0]
		err := d.from(ctx, member)
		if d.Held() > furthest {
			furthest, progressed = d.Held()+wire.PulledModelBytes, time.Now()
		}
		switch {
		case err == nil:
			return nil
		case errors.Is(err, errSpoilt): // nothing shows which
		case errors.Is(err, errLags):
			d.lags[member]++
			d.look += d.look / 4
			d.Line.noteLag(member)
		default:
			d.failed[member] = err
		}
	}
	return context.Cause(ctx)
}

// candidates returns the members that have not failed: first those that this download has not tried, and then the quickest.
func (d *downloading) candidates() []*Link {
	var fresh, doubtful, tried []*Link
	for _, m := range d.Members() {
		switch {
		case d.failed[m] != nil:
		case d.lags[m] > 0:
			tried = append(tried, m)
		case d.Line.hasLagged(m):
			doubtful = append(doubtful, m)
		default:
			fresh = append(fresh, m)
		}
	}
	slices.SortStableFunc(tried, func(a, b *Link) int { return cmp.Or(cmp.Compare(d.rates[b], d.rates[a]), d.lags[a]-d.lags[b]) })
	return slices.Concat(fresh, doubtful, tried)
}

// forgiveOutages has the members asked again that were busy or out of reach, and reports whether there are any.
func (d *downloading) forgiveOutages() bool {
	before := len(d.failed)
	for member, err := range d.failed {
		if Denials(err) == 0 && !errors.Is(err, errTooSlow) {
			delete(d.failed, member)
		}
	}
	return len(d.failed) < before
}

func (d *downloading) failure() error {
	errs := []error{errors.New("no member gave it")}
	for _, err := range d.failed {
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

// from takes the rest from one member, for as long as that does well.
func (d *downloading) from(ctx context.Context, member *Link) error {
	d.Line.pulls.Add(1)
	defer d.Line.pulls.Add(-1)
	var received atomic.Int64
	ctx, cancel := context.WithCancelCause(WithProgress(WithProgress(ctx, &d.Line.received), &received))
	watched := make(chan struct{})
	go func() {
		defer close(watched)
		cancel(d.watch(ctx, member, &received))
	}()
	err := d.Rest(ctx, member)
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	cancel(nil)
	<-watched
	return err
}

// watch returns when ctx ends, or with the reason to leave a member.
func (d *downloading) watch(ctx context.Context, member *Link, received *atomic.Int64) error {
	type reading struct {
		at          time.Time
		own, onLine int64
	}
	read := func() reading { return reading{time.Now(), received.Load(), d.Line.received.Load()} }
	rate := func(bytes int64, since reading) float64 { return float64(bytes) / time.Since(since.at).Seconds() }
	wait.For(ctx, d.Preparing)
	last := read()
	for looks, trial, spell := 1, last, last; wait.For(ctx, d.look); looks++ {
		now := read()
		lags, own := now.onLine == last.onLine, 0.0
		if !lags && looks%trialLooks == 0 {
			own = rate(now.own-trial.own, trial)
			whole := rate(now.onLine-trial.onLine, trial)
			should, may := d.Line.drips(member, own, whole, d.Faulty)
			lags = should || (may && (len(d.lags) < d.Trials || whole < steadyRate || time.Duration(looks)*d.look >= longTrial))
			trial = now
		}
		if lags && d.hasBetter(member, own) {
			d.rates[member] = own
			return errLags
		}
		if time.Since(spell.at) >= giveUpAfter {
			if rate(now.own-spell.own, spell)*float64(d.Line.pulls.Load()) < slowestPull {
				return errTooSlow
			}
			spell = now
		}
		last = now
	}
	return nil
}

// WhileComing is for an answer that was asked for before any download began. It returns when ctx ends, or a download would leave its member.
// One of which nothing has come yet has only so much patience.
func (l *Line) WhileComing(ctx context.Context, received *atomic.Int64, patience time.Duration) {
	if received.Load() == 0 && (!wait.For(ctx, patience) || received.Load() == 0) {
		return
	}
	own, onLine := received.Load(), l.received.Load()
	for looks, trial := 1, onLine; looks <= int(longTrial/firstLook) && wait.For(ctx, firstLook); looks++ {
		last := onLine
		onLine = l.received.Load()
		if onLine == last {
			return
		}
		if looks%trialLooks == 0 {
			if received.Load() == own || onLine-trial < trialLooks*steadyRate {
				return
			}
			own, trial = received.Load(), onLine
		}
	}
}

// hasBetter reports whether any other member is worth turning to from one that sends at this rate.
func (d *downloading) hasBetter(member *Link, rate float64) bool {
	return slices.ContainsFunc(d.candidates(), func(m *Link) bool {
		return m != member && (d.lags[m] == 0 || d.rates[m] > 2*rate || (rate == 0 && d.lags[m] < 2))
	})
}

// Get makes a call, and has read take its encoded answer as that arrives. Connect would read it all into memory,
// copy it, and keep nothing of one that breaks off. The answer leaves out the first offset bytes of its first blob.
func (l *Link) Get(ctx context.Context, procedure string, message proto.Message, offset int, read func(*bufio.Reader) error) error {
	// TLS hands on nothing until it has 16 kB. On a narrow line, a member would pass for silent just as all that it has sent is on its way.
	traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		TLSHandshakeDone:     func(tls.ConnectionState, error) { countStep(ctx) },
		GotFirstResponseByte: func() { countStep(ctx) },
	})
	request, err := http.NewRequestWithContext(traced, http.MethodPost, l.URL+procedure, bytes.NewReader(wire.Encode(message)))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/proto")
	request.Header.Set(offsetHeader, strconv.Itoa(offset))
	response, err := l.Do(request)
	if err != nil {
		return connect.NewError(connect.CodeUnavailable, err)
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
		return read(bufio.NewReader(response.Body))
	case http.StatusNotFound:
		return connect.NewError(connect.CodeNotFound, errors.New("it does not hold that"))
	default:
		_, err := connect.NewClient[wire.Empty, wire.Empty](answered{response}, l.URL+procedure, Calling(maxErrorBytes)).CallUnary(ctx, connect.NewRequest(new(wire.Empty)))
		return err
	}
}

// answered lets Connect parse the error in an answer that has come already.
type answered struct{ response *http.Response }

func (a answered) Do(*http.Request) (*http.Response, error) { return a.response, nil }
