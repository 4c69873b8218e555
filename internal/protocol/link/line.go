package link

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// A node makes so many pulls at once, and as many again of large models, which the others must not wait for.
	pullsAtOnce = 3
	// ampleRate, in bytes a second, is enough of any one member.
	ampleRate = 4 << 20
	// A member drips if it sends at less than one part in so many of a pull's share of the line.
	dripParts = 4
	// A member's rate says what the line can carry for rateLife. One that has lagged is asked last for lagLife.
	rateLife, lagLife = 10 * time.Minute, 30 * time.Second
)

// A Line is a node's connection to the network, which all its downloads share. It is safe for concurrent use.
//
// A download by itself cannot tell a slow member from a full line, and one that asks a second member on a full line only makes it fuller.
// So both kinds are judged by what the whole node is getting: a [Fetch], which is one answer, and a [Download], which can resume.
type Line struct {
	received atomic.Int64 // by all downloads
	// asks numbers the calls of fetches, and newestAnswered is the last of those to have been answered.
	asks, newestAnswered atomic.Int64
	window               *window
	queues               sync.Map     // of *fair.Turns, by pullQueue
	pulls                atomic.Int64 // that are asking a member

	mu      sync.Mutex
	members map[*Link]*record
}

// A record is how a member did in the latest pulls.
type record struct {
	rate             float64 // of the whole line, while this member was sending
	measured, lagged time.Time
}

// NewLine returns a line of which nothing is known yet.
func NewLine() *Line { return &Line{window: newWindow(), members: map[*Link]*record{}} }

// Counting returns a context for other calls whose answers may fill the line.
func (l *Line) Counting(ctx context.Context) context.Context { return WithProgress(ctx, &l.received) }

type pullQueue struct {
	sponsor string
	isLarge bool
}

// InTurn runs a pull of so many bytes when its owner's turn comes. A sponsor is named if no honest member need have the model.
// Each sponsor has one turn of its own, so a liar holds up only what is pulled on its word.
func (l *Line) InTurn(ctx context.Context, size int, sponsor string, owner fair.Owner, pull func() error) error {
	atOnce := pullsAtOnce
	if sponsor != "" {
		atOnce = 1
	}
	turns, _ := l.queues.LoadOrStore(pullQueue{sponsor, size > wire.LargeModelBytes}, fair.NewTurns(atOnce))
	return turns.(*fair.Turns).Do(ctx, owner, pull)
}

// recordOf needs the lock.
func (l *Line) recordOf(member *Link) *record {
	if l.members[member] == nil {
		l.members[member] = new(record)
	}
	return l.members[member]
}

// drips records that a member has sent at one rate while the line carried another, and reports whether some other member should do much better.
// One may do so until so many members have been measured that one of them is honest.
func (l *Line) drips(member *Link, own, whole float64, faulty int) (should, may bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	r := l.recordOf(member)
	r.rate, r.measured = whole, time.Now()
	best, measured := 0.0, 0
	for _, r := range l.members {
		if time.Since(r.measured) < rateLife {
			best, measured = max(best, r.rate), measured+1
		}
	}
	return own < ampleRate && own*dripParts*float64(l.pulls.Load()) < best, own < ampleRate && measured <= faulty
}

func (l *Line) noteLag(member *Link) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.recordOf(member).lagged = time.Now()
}

func (l *Line) hasLagged(member *Link) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return time.Since(l.recordOf(member).lagged) < lagLife
}
