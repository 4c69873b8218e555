package recovery

import (
	"context"
	"iter"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/member/mesh"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
)

// A source that brings a part in each amplePart, or 10 MiB a second, is never left. Another is tried for trialTime.
const amplePart, trialTime = partTimeout / 100, time.Second

// A pace says when to leave the source of a snapshot. That loses all that has come, since the next one's state is of another height.
// But a liar could send a part now and then for hours. So a slow source is left exactly if another is seen to be much quicker. It is for one goroutine.
type pace struct {
	faulty int
	// preferred has those for which a source has been left, in order. They get no further trial, since a liar could be quick only in those.
	preferred []uint32
}

// inTurn yields each source once, and after one that was left, the one that was quicker.
func (p *pace) inTurn(sources []mesh.Source) iter.Seq[mesh.Source] {
	return func(yield func(mesh.Source) bool) {
		for _, source := range sources {
			for left := len(p.preferred); ; left++ {
				if !yield(source) {
					return
				}
				if len(p.preferred) == left {
					break
				}
				source = sources[slices.IndexFunc(sources, func(other mesh.Source) bool { return other.ID == p.preferred[left] })]
			}
		}
	}
}

// judgeOf returns the judge of one of some sources, for [earning]. A trial takes parts until its time is up, and checks none, since any bytes show what the line carries.
func (p *pace) judgeOf(ctx context.Context, sources []mesh.Source, source mesh.Source, trial func(context.Context, mesh.Source)) func(rate float64) bool {
	others := slices.DeleteFunc(slices.Clone(sources), func(other mesh.Source) bool { return other.ID == source.ID })
	return func(rate float64) bool {
		rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
		ids := lists.Map(others, func(other mesh.Source) uint32 { return other.ID })
		return p.findsQuicker(ids, rate, func(id uint32) float64 {
			var received atomic.Int64
			ctx, cancel := context.WithTimeout(link.WithProgress(ctx, &received), trialTime)
			defer cancel()
			began := time.Now()
			trial(ctx, others[slices.Index(ids, id)])
			return float64(received.Load()) / link.SnapshotPartBytes / time.Since(began).Seconds()
		})
	}
}

// findsQuicker tries f others, and prefers the first that brings over twice so many parts a second. If none does, the source or one of those is honest.
// One that brings nothing is not among the f, since an honest one that lacks the snapshot shows nothing of the line.
func (p *pace) findsQuicker(others []uint32, rate float64, try func(uint32) float64) bool {
	trials := min(max(p.faulty, 1), len(others))
	fresh := slices.DeleteFunc(slices.Clone(others), func(id uint32) bool { return slices.Contains(p.preferred, id) })
	if len(fresh) < trials {
		fresh = others // an honest one may have failed only for a while
	}
	for _, id := range fresh {
		switch brought := try(id); {
		case brought > 2*rate:
			p.preferred = append(p.preferred, id)
			return true
		case brought > 0 && trials == 1:
			return false
		case brought > 0:
			trials--
		}
	}
	return false
}

// earning returns a next that has its source judged once that has used up its time, by the parts a second since it fell behind. Each part earns some time,
// and each judgement that it passes doubles what can be saved up. A part is asked for only once the last was full and true. The time to store one is not the source's.
func earning[T any](isOutpaced func(rate float64) bool, cutOff func(), next func() (T, error)) func() (T, error) {
	allowed, left, parts := partTimeout, partTimeout, 0
	return func() (part T, err error) {
		came := make(chan struct{})
		go func() {
			defer close(came)
			part, err = next()
		}()
		for asked := time.Now(); ; asked = time.Now() {
			select {
			case <-came:
				left, parts = left-time.Since(asked)+amplePart, parts+1
				if left >= allowed {
					left, parts = allowed, 0
				}
				return part, err
			case <-time.After(left):
			}
			if isOutpaced(float64(parts+1) / (allowed + time.Duration(parts)*amplePart).Seconds()) {
				cutOff()
				<-came
				return part, err
			}
			allowed *= 2
			left, parts = allowed, 0
		}
	}
}
