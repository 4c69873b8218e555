package link

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// A node makes so many transfers at once in each class of size, so that none waits for a far longer one.
	transfersAtOnce = 3
	// No download has the line to itself if it is longer than this, since the next would wait for minutes.
	mostWaitedFor = 32 << 20
	// A member's rate says what the line can carry for rateLife. One that has lagged is asked last for lagLife.
	rateLife, lagLife = 10 * time.Minute, 30 * time.Second
)

// A Line is one direction of a node's connection to the network, which all its transfers share. It is safe for concurrent use.
//
// A download by itself cannot tell a slow member from a full line, and one that asks a second member on a full line only makes it fuller.
// So both kinds are judged by what the whole node is getting: a [Fetch], which is one answer, and a [Download], which can resume.
type Line struct {
	received atomic.Int64 // by all downloads
	// asks numbers the calls of fetches, and newestAnswered is the last of those to have been answered.
	asks, newestAnswered atomic.Int64
	window               *window
	queues               sync.Map                    // of *fair.Turns, by queue
	pulls                atomic.Int64                // that are asking a member
	alone                [largeClass + 1]*fair.Turns // see oneByOne

	mu      sync.Mutex
	members map[*Link]*record
}

// A record is how a member did in the latest transfers.
type record struct {
	rate             float64 // of the whole line, while it was this member's turn
	measured, lagged time.Time
}

// NewLine returns a line of which nothing is known yet.
func NewLine() *Line {
	return &Line{window: newWindow(), members: map[*Link]*record{}, alone: [...]*fair.Turns{bulkyClass: fair.NewTurns(1), largeClass: fair.NewTurns(1)}}
}

// Counting returns a context for other calls whose answers may fill the line.
func (l *Line) Counting(ctx context.Context) context.Context { return WithProgress(ctx, &l.received) }

const (
	smallClass = iota
	bulkyClass
	largeClass
)

func classOf(size int) int {
	switch {
	case size > wire.LargeModelBytes:
		return largeClass
	case size > wire.BulkyModelBytes:
		return bulkyClass
	}
	return smallClass
}

type queue struct {
	sponsor string
	class   int
}

// InTurn runs a transfer of so many bytes when its owner's turn comes. A sponsor is named if no honest member need have the model.
// Each sponsor has one turn of its own, so a liar holds up only what is pulled on its word.
func (l *Line) InTurn(ctx context.Context, size int, sponsor string, owner fair.Owner, transfer func() error) error {
	atOnce := transfersAtOnce
	if sponsor != "" {
		atOnce = 1
	}
	turns, _ := l.queues.LoadOrStore(queue{sponsor, classOf(size)}, fair.NewTurns(atOnce))
	return turns.(*fair.Turns).Do(ctx, owner, transfer)
}

// oneByOne has the bulky downloads of a class wait for each other, unless the line is known to be wide.
// Two that shared it would both end as late as the second does. A download returns the member that ended it.
func (l *Line) oneByOne(ctx context.Context, size int, download func() (*Link, error)) error {
	timed := func() error {
		began, before := time.Now(), l.received.Load()
		member, err := download()
		if took := time.Since(began); err == nil && took < trialTime && classOf(size) != smallClass {
			l.noteRate(member, float64(l.received.Load()-before)/took.Seconds())
		}
		return err
	}
	if best, _ := l.measured(); classOf(size) == smallClass || size > mostWaitedFor || best >= ampleRate {
		return timed()
	}
	return l.alone[classOf(size)].Do(ctx, fair.Owner{""}, timed)
}

// noteRate records what the whole line has carried in a member's trial.
func (l *Line) noteRate(member *Link, whole float64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	r := lists.Entry(&l.members, member)
	r.rate, r.measured = whole, time.Now()
}

// measured returns the best of the recent rates, and how many members have one.
func (l *Line) measured() (best float64, members int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, r := range l.members {
		if time.Since(r.measured) < rateLife {
			best, members = max(best, r.rate), members+1
		}
	}
	return best, members
}

// drips reports whether a transfer at this rate is short of an ample one, and has far less than its share of what the line has carried.
func (l *Line) drips(rate, ample float64) bool {
	best, _ := l.measured()
	return rate < ample && rate*dripParts*float64(max(l.pulls.Load(), 1)) < best
}

// mayBeWider reports whether another member may do much better than this rate. One may, until so many have been measured that one of them is honest.
func (l *Line) mayBeWider(rate, ample float64, faulty int) bool {
	_, members := l.measured()
	return rate < ample && members <= faulty
}

func (l *Line) noteLag(member *Link) {
	l.mu.Lock()
	defer l.mu.Unlock()
	lists.Entry(&l.members, member).lagged = time.Now()
}

func (l *Line) hasLagged(member *Link) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return time.Since(lists.Entry(&l.members, member).lagged) < lagLife
}
