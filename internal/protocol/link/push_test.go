package link

import (
	"context"
	"errors"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyboard/tallyboard/internal/host/wait"
)

// An uplink takes one push to twelve members, of which the first three have a fault. A part that has been written crosses it, wanted or not.
type uplink struct {
	push    *Push
	line    *rate.Limiter
	began   time.Time
	fault   string
	carried atomic.Int64
}

var errBroken = errors.New("the connection broke")

// isDown is true for 20 s in every 30, if the fault is the line's.
func (u *uplink) isDown() bool {
	return strings.HasPrefix(u.fault, "the line") && time.Since(u.began)%(30*time.Second) >= 10*time.Second
}

// sendTo tries one member until it has saved the model, as a client would.
func (u *uplink) sendTo(ctx context.Context, fault string) {
	var (
		held  atomic.Int64
		drips = rate.NewLimiter(20<<10, UploadPartBytes)
	)
	drips.AllowN(time.Now(), UploadPartBytes)
	put := func(ctx context.Context, from, to int) (int, error) {
		if fault == "dawdles" {
			drips.SetLimit(40 << 10)
		}
		if fault == "drips" || fault == "dawdles" {
			drips.WaitN(ctx, to-from)
		}
		u.carried.Add(int64(to - from))
		var crossing time.Duration
		for range (to - from) >> 10 {
			crossing = u.line.ReserveN(time.Now(), 1<<10).Delay()
		}
		if at := time.Since(u.began) % (17 * time.Second); u.fault == "all hangs at times" && at > 12*time.Second {
			crossing += 5 * time.Second
		}
		httptrace.ContextClientTrace(ctx).WroteRequest(httptrace.WroteRequestInfo{})
		wait.For(ctx, crossing+80*time.Millisecond)
		switch {
		case fault == "is paused" || (fault == "stops" && to > u.push.Size/16):
			<-ctx.Done()
		case fault == "feigns":
			return u.push.Size, nil
		case fault == "forgets" && to > u.push.Size/64:
			held.Store(0)
			return 0, errBroken
		case u.isDown():
			return 0, errBroken
		case ctx.Err() == nil:
			held.Store(int64(to))
		}
		return to, ctx.Err()
	}
	finish := func(ctx context.Context) error {
		if fault == "feigns" {
			<-ctx.Done()
		}
		return ctx.Err()
	}
	for member := new(Link); ctx.Err() == nil; {
		err := errBroken
		if !u.isDown() {
			err = u.push.To(ctx, member, int(held.Load()), put, finish)
		}
		switch err {
		case nil:
			return
		case ErrNotItsTurn:
			u.push.Await(ctx, member)
		default:
			u.push.NoteUnreached(member)
			wait.For(ctx, 2*time.Second)
			if fault == "the line fails silently" && !u.isDown() {
				wait.For(ctx, 7*time.Second) // so the other members are back first
			}
		}
	}
}

func TestAPushSendsEachByteAboutOnce(t *testing.T) {
	const size, bytesPerSecond = 16 << 20, 1e6 / 8
	for _, fault := range []string{"", "the line keeps failing", "the line fails silently", "all hangs at times", "is paused", "stops", "drips", "dawdles", "feigns", "forgets"} {
		synctest.Test(t, func(t *testing.T) {
			u := &uplink{push: &Push{Line: NewLine(), Size: size, Faulty: 3, Patience: time.Second, PassOn: 16 * time.Second}, line: rate.NewLimiter(bytesPerSecond, 1<<10), began: time.Now(), fault: fault}
			ctx, saved := context.WithTimeout(t.Context(), time.Hour)
			var sending sync.WaitGroup
			for faults := []string{fault, fault, fault, 11: ""}; ctx.Err() == nil; wait.For(ctx, time.Second) {
				if len(faults) > 0 && u.push.WantsAnother() {
					fault := faults[0]
					faults = faults[1:]
					sending.Go(func() { u.sendTo(ctx, fault); saved() })
				}
			}
			saved()
			copies, slowness := float64(u.carried.Load())/size, time.Since(u.began).Seconds()*bytesPerSecond/size
			sending.Wait()
			// Such a line carries this member's bytes for a part of the time.
			slowness /= max(1, map[string]float64{"all hangs at times": 1.5, "the line keeps failing": 3, "the line fails silently": 15}[fault])
			t.Logf("%q: %.2f times the bytes, in %.2f times the line's time", fault, copies, slowness)
			if copies > 1.3 || slowness > 1.6 || ((fault == "" || fault == "all hangs at times") && copies > 1) {
				t.Fail()
			}
		})
	}
}

func TestAMemberHasTimeToPassAModelOnOnlyWhileItAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, member := &Push{Line: NewLine(), Size: 1, Faulty: 1, Patience: time.Second, PassOn: time.Minute}, new(Link)
		p.takeTurn(member, p.Size, func(error) {})
		for i, c := range []struct{ isAlive, wantsAnother bool }{{true, false}, {false, true}, {false, true}, {true, false}, {false, true}, {true, true}} {
			time.Sleep(10 * time.Second)
			p.NoteAlive(member, c.isAlive)
			if p.WantsAnother() != c.wantsAnother {
				t.Errorf("step %d: want %+v", i, c)
			}
		}
	})
}
