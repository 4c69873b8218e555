package link

import (
	"context"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/tallyboard/tallyboard/internal/host/wait"
)

func TestAWindowFillsALineAndFetchesEachByteAboutOnce(t *testing.T) {
	const members, piece, roundTrip = 11, 8 << 10, 80 * time.Millisecond
	for name, c := range map[string]struct{ mbit, blobs, size, told, silent int }{
		"reports on a narrow line":        {10, 1000, 32 << 10, 32 << 10, 0},
		"reports on a very narrow line":   {1, 200, 32 << 10, 32 << 10, 0},
		"larger reports than expected":    {10, 300, 128 << 10, 32 << 10, 0},
		"models that exceed the window":   {10, 20, 4 << 20, 4 << 20, 0},
		"a wide line":                     {200, 10_000, 32 << 10, 32 << 10, 0},
		"a wide line, and silent members": {200, 10_000, 32 << 10, 32 << 10, 3},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var (
					line     = rate.NewLimiter(rate.Limit(c.mbit)*1e6/8, piece)
					ctx      = InBackground(t.Context(), c.told)
					node     = NewLine()
					order    = rand.New(rand.NewPCG(1, 2))
					data     = strings.Repeat("x", piece)
					began    = time.Now()
					carried  atomic.Int64
					fetching sync.WaitGroup
				)
				// Answers queue on each member's connection, and what has been asked for comes even if it is no longer wanted.
				var connections [members]chan struct{}
				for i := range connections {
					connections[i] = make(chan struct{}, 1)
				}
				download := func(ctx context.Context, member int) (bool, error) {
					if member < c.silent {
						<-ctx.Done()
						return false, ctx.Err()
					}
					time.Sleep(roundTrip)
					connections[member] <- struct{}{}
					defer func() { <-connections[member] }()
					for sent := 0; sent < c.size && (ctx.Err() == nil || sent < 256<<10); sent += piece {
						line.WaitN(context.Background(), piece)
						carried.Add(piece)
						io.Copy(io.Discard, counted(ctx, io.NopCloser(strings.NewReader(data))))
					}
					return true, ctx.Err()
				}
				for range c.blobs {
					candidates := order.Perm(members)
					fetching.Go(func() {
						if _, err := Fetch(ctx, node, candidates, 300*time.Millisecond, 10*time.Second, download); err != nil {
							t.Errorf("%s: %v", name, err)
						}
					})
				}
				fetching.Wait()
				needed := float64(c.blobs * c.size)
				if bytes, took := float64(carried.Load())/needed, time.Since(began).Seconds()*float64(line.Limit())/needed; bytes > 1.3 || took > 1.4 {
					t.Errorf("%s: %.2f times the bytes, in %.2f times the line's time", name, bytes, took)
				} else {
					t.Logf("%s: %.2f times the bytes, in %.2f times the line's time", name, bytes, took)
				}
				time.Sleep(time.Minute) // for the downloads that lost
			})
		})
	}
}

// A third of the members are faulty, and each has a line of its own. Pages are those of a score at 40 hospitals.
func TestFaultyMembersTakeLittleOfAWindowsLine(t *testing.T) {
	const members, pages, size, piece, roundTrip = 11, 2000, 1280 << 10, 32 << 10, 80 * time.Millisecond
	for fault, forAPiece := range map[string]time.Duration{"silent": time.Hour, "dripping": time.Second, "slow": 25 * time.Millisecond, "lying": 0} {
		synctest.Test(t, func(t *testing.T) {
			var (
				line, node = rate.NewLimiter(125e6, piece), NewLine()
				order      = rand.New(rand.NewPCG(1, 2))
				data       = strings.Repeat("x", piece)
				began      = time.Now()
				fetching   errgroup.Group
			)
			download := func(ctx context.Context, member int) (bool, error) {
				time.Sleep(roundTrip)
				for sent := 0; sent < size && (member >= 3 || wait.For(ctx, forAPiece)) && line.WaitN(ctx, piece) == nil; sent += piece {
					io.Copy(io.Discard, counted(ctx, io.NopCloser(strings.NewReader(data))))
				}
				if member < 3 && fault == "lying" {
					return false, ErrOtherBytes
				}
				return true, ctx.Err()
			}
			fetching.SetLimit(128)
			for range pages {
				candidates := order.Perm(members)
				fetching.Go(func() error {
					_, err := Fetch(InBackground(t.Context(), size), node, candidates, 300*time.Millisecond, 10*time.Second, download)
					return err
				})
			}
			err := fetching.Wait()
			share := pages * size / 125e6 / time.Since(began).Seconds()
			t.Logf("with 3 that are %s, it has %.0f%% of the line", fault, 100*share)
			if err != nil || share < 0.75 {
				t.Errorf("that is too little, or: %v", err)
			}
			time.Sleep(time.Minute) // for the downloads that lost
		})
	}
}
