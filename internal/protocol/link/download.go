package link

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// A member may at first stand still for firstPatience, and each turn to another makes that a quarter longer.
	firstPatience = time.Second
	// longTrial is for those that it would cost too much to leave soon: see [Download.Trials].
	longTrial = 9 * time.Second
	// A download gives a member up that has sent under slowestPull bytes a second for giveUpAfter.
	slowestPull, giveUpAfter = 8 << 10, 10 * time.Second
	// No rate is ample at which the rest would take longer than ampleTime, a third of the usual stall time.
	ampleTime = 20 * time.Second
	// recallAfter is how long a member may send slowly before those that were away are asked again.
	recallAfter = 40 * time.Second
	// It may send for recallParts times as long as the last asking lost, if that is longer.
	recallParts = 20
)

var (
	errTooSlow = errors.New("it sent too slowly")
	errLags    = errors.New("another member may be quicker")
	errRecalls = errors.New("another member may be back")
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
	// Size is how many bytes there are in all, or 0 if that is not known.
	Size int
	// Wary has it ask for a short part first, and go on in parts if that shows a narrow line. On a wide one this costs a round trip.
	Wary bool
	// Preparing is how long a member may take before it is first looked at.
	Preparing time.Duration
	// Rest takes all that is still missing from one member, and Held returns how many bytes have come in all.
	// If Size is set, Held is also called while Rest runs.
	Rest func(context.Context, *Link) error
	Held func() int
}

// downloading is a Download under way.
type downloading struct {
	Download
	patience time.Duration
	lags     map[*Link]int
	rates    map[*Link]float64 // at which each was sending when it last lagged
	failed   map[*Link]error

	limit limit
	// wantsWhole is set where parts would do harm. A member reads a large model through for each call,
	// and only a blob that comes in one answer shows who spoilt it.
	wantsWhole bool
	// recall is recallAfter, and doubles each time once a blob is spoilt, since a turn may then lose all that has come.
	recall   time.Duration
	isSpoilt bool
	// recalled has those that are being asked again, and inVain is how long the turns since then took that brought nothing.
	recalled map[*Link]bool
	inVain   time.Duration
}

// Run returns once Rest has succeeded. It fails once no member has the bytes, or none is fast enough.
func (download Download) Run(ctx context.Context) error {
	d := &downloading{Download: download, patience: firstPatience, recall: recallAfter, lags: map[*Link]int{}, rates: map[*Link]float64{}, failed: map[*Link]error{}, recalled: map[*Link]bool{}}
	d.wantsWhole = classOf(d.Size) == largeClass
	if d.Wary {
		d.limit = limit{bytes: shortestLimit, isProbe: true}
	}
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
		member, began, before := members[0], time.Now(), d.Held()
		err := d.from(ctx, member)
		isStillAway := d.recalled[member] && d.Held() == before
		if isStillAway {
			d.inVain += time.Since(began)
		} else {
			delete(d.recalled, member)
		}
		if d.Held() > furthest {
			furthest, progressed = d.Held()+wire.PulledModelBytes, time.Now()
		}
		switch {
		case err == nil:
			return nil
		case errors.Is(err, errSpoilt): // nothing shows which
			d.limit, d.wantsWhole, d.isSpoilt = limit{}, true, true
		case errors.Is(err, errRecalls):
			d.lags[member]++
		case errors.Is(err, errLags):
			d.lags[member]++
			if !isStillAway { // which says nothing about the line
				d.patience += d.patience / 4
			}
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
	maps.DeleteFunc(d.failed, func(_ *Link, err error) bool { return Denials(err) == 0 && !errors.Is(err, errTooSlow) })
	return len(d.failed) < before
}

// recallAbsent forgets that other members were out of reach or stood still, and reports whether any were.
// A liar that drips could otherwise keep the download for hours after they are back.
func (d *downloading) recallAbsent(sending *Link) (recalled bool) {
	for _, m := range d.Members() {
		stoodStill := d.lags[m] > 0 && d.rates[m] == 0
		if m != sending && (stoodStill || d.failed[m] != nil) && Denials(d.failed[m]) == 0 {
			delete(d.failed, m)
			delete(d.lags, m)
			d.recalled[m], d.inVain, recalled = true, 0, true
		}
	}
	if recalled && d.isSpoilt {
		d.recall *= 2
	}
	return recalled
}

func (d *downloading) failure() error {
	return errors.Join(slices.AppendSeq([]error{errors.New("no member gave it")}, maps.Values(d.failed))...)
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
		cancel(d.judge(ctx, member, &received))
	}()
	before := d.Held()
	err := d.inParts(ctx, member)
	if brought := d.Held() - before; err != nil && brought > 0 && !d.wantsWhole {
		d.limit = afterBreak(brought)
	}
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	cancel(nil)
	<-watched
	return err
}

// inParts asks for the rest again after each part.
func (d *downloading) inParts(ctx context.Context, member *Link) error {
	for ctx := context.WithValue(ctx, limitKey{}, &d.limit); ; {
		before := d.Held()
		err := d.Rest(ctx, member)
		if !errors.Is(err, ErrPartEnded) {
			return err
		}
		if d.Held() <= before { // as with the start of a compressed model
			d.limit = limit{}
		}
	}
}

// judge returns when ctx ends, or with the reason to leave a member.
func (d *downloading) judge(ctx context.Context, member *Link, received *atomic.Int64) error {
	wait.For(ctx, d.Preparing)
	spell, beforeSpell := time.Now(), received.Load()
	beforeLooks := beforeSpell
	for look := range d.Line.watch(ctx, received, d.patience) {
		lags, rate := look.standsStill, 0.0
		if !lags && look.isMeasured {
			rate = look.own
			if classOf(d.Size) == largeClass { // the better of two trials would let bursts pass for twice their rate, for minutes
				rate = min(rate, float64(received.Load()-beforeLooks)/look.after.Seconds())
			}
			d.Line.noteRate(member, look.whole)
			ample := max(ampleRate, float64(d.Size-d.Held())/ampleTime.Seconds())
			lags = d.Line.drips(rate, ample) || (d.Line.mayBeWider(rate, ample, d.Faulty) && d.isWorthATrial(look))
		}
		if lags && d.hasBetter(member, rate) {
			d.rates[member] = rate
			return errLags
		}
		if mean := float64(received.Load()-beforeLooks) / look.after.Seconds(); look.after >= max(d.recall, recallParts*d.inVain) && float64(d.Size-d.Held()) > mean*d.recall.Seconds() {
			recalled := d.recallAbsent(member)
			if recalled {
				d.rates[member] = mean
				return errRecalls
			}
		}
		if took := time.Since(spell); took >= giveUpAfter {
			if float64((received.Load()-beforeSpell)*d.Line.pulls.Load()) < slowestPull*took.Seconds() {
				return errTooSlow
			}
			spell, beforeSpell = time.Now(), received.Load()
		}
	}
	return nil
}

// isWorthATrial reports whether to leave a member that keeps sending, only to see whether another is quicker.
func (d *downloading) isWorthATrial(l look) bool {
	isNearlyDone := d.Size > 0 && float64(d.Size-d.Held()) < l.own*firstPatience.Seconds()
	return !isNearlyDone && (len(d.lags) < d.Trials || l.whole < steadyRate || l.after >= longTrial)
}

// hasBetter reports whether any other member is worth turning to from one that sends at this rate.
func (d *downloading) hasBetter(member *Link, rate float64) bool {
	return slices.ContainsFunc(d.candidates(), func(m *Link) bool {
		return m != member && (d.lags[m] == 0 || d.rates[m] > 2*rate || (rate == 0 && d.lags[m] < 2))
	})
}
