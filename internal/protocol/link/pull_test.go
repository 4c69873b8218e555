package link

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/protocol/compress"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A sender answers every call with a blob, at so many bytes a second.
type sender struct {
	blob []byte
	rate int
}

func (s sender) RoundTrip(r *http.Request) (*http.Response, error) {
	if Offset(r) == DigestsOffset {
		return digestsOf(s.blob), nil
	}
	body, w := io.Pipe()
	go func() {
		for rest := wire.Encode(&wire.Blob{Data: s.blob[Offset(r):]}); len(rest) > 0 && r.Context().Err() == nil; time.Sleep(time.Second) {
			n, _ := w.Write(rest[:min(len(rest), s.rate)])
			rest = rest[n:]
		}
		w.CloseWithError(r.Context().Err())
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
}

func pullOf(line *Line, blob []byte, members []*Link) Pull {
	return Pull{Line: line, Request: new(wire.Empty), Size: len(blob), Hash: wire.Hash(blob), Members: func() []*Link { return members }, Faulty: 3}
}

func TestAPullPassesOverLiarsAndSettlesForASlowLink(t *testing.T) {
	blob := bytes.Repeat([]byte("model"), 4<<20)
	other := append([]byte("M"), blob[1:]...)
	for name, c := range map[string]struct {
		senders []sender
		within  time.Duration // 0 if it must fail
	}{
		"after other bytes, too few and too many": {[]sender{{other, 1 << 30}, {blob[1:], 1 << 30}, {append(other, 0), 1 << 30}, {blob, 1 << 30}}, time.Second},
		"after three that trickle":                {[]sender{{blob, 1}, {blob, 1 << 10}, {blob, 64 << 10}, {blob, 1 << 30}}, 20 * time.Second},
		"after a trickle of other bytes":          {[]sender{{other, 1 << 10}, {blob, 1 << 30}}, 5 * time.Second},
		"back from one that trickles":             {[]sender{{blob, 1 << 20}, {blob, 20 << 10}}, 30 * time.Second},
		"on a slow link":                          {[]sender{{blob, 100 << 10}, {blob, 100 << 10}}, 5 * time.Minute},
		"from nobody":                             {[]sender{{other, 1 << 30}, {blob, 1}}, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var members []*Link
			for _, s := range c.senders {
				members = append(members, &Link{Client: &http.Client{Transport: s}, URL: "https://member"})
			}
			began, got := time.Now(), make(Buffer, len(blob))
			err := pullOf(NewLine(), blob, members).Into(t.Context(), got)
			if (err == nil) != (c.within > 0) || (err == nil && (!bytes.Equal(got, blob) || time.Since(began) > c.within)) {
				t.Errorf("%s: got %v after %v", name, err, time.Since(began))
			}
			time.Sleep(2 * time.Second) // for the senders to end
		})
	}
}

// A neighbour is a member whose answers share a line. What it has sent still crosses that when the caller has hung up.
type neighbour struct {
	blob    []byte
	line    *rate.Limiter
	carried *atomic.Int64
	fault   string
}

func (n neighbour) RoundTrip(r *http.Request) (*http.Response, error) {
	if Offset(r) == DigestsOffset {
		return digestsOf(n.blob), nil
	}
	const piece, inFlight = 8 << 10, 256 << 10
	body, w := io.Pipe()
	context.AfterFunc(r.Context(), func() { w.CloseWithError(r.Context().Err()) })
	go func() {
		rest := wire.Encode(&wire.Blob{Data: n.blob[Offset(r):]})
		for sent, unwanted := 0, 0; len(rest) > 0 && unwanted < inFlight; sent += piece {
			switch {
			case n.fault == "stops" && sent > 1<<20:
				return
			case n.fault == "breaks" && sent > 1<<20:
				w.CloseWithError(io.ErrUnexpectedEOF)
				return
			case n.fault == "drips":
				time.Sleep(piece * time.Second / (20 << 10))
			}
			n.line.WaitN(context.Background(), piece)
			n.carried.Add(piece)
			if _, err := w.Write(rest[:min(len(rest), piece)]); err != nil {
				unwanted += piece
			}
			rest = rest[min(len(rest), piece):]
		}
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
}

func TestPullsShareANarrowLineAndTakeEachByteAboutOnce(t *testing.T) {
	const models, bytesPerSecond = 8, 10e6 / 8
	blob := bytes.Repeat([]byte("model"), 800_000)
	for name, faults := range map[string][]string{
		"no fault":                           make([]string, 12),
		"three stop":                         {"stops", "stops", "stops", 11: ""},
		"three drip":                         {"drips", "drips", "drips", 11: ""},
		"the only connection keeps breaking": {"breaks"},
	} {
		synctest.Test(t, func(t *testing.T) {
			var (
				members []*Link
				carried atomic.Int64
				pulling sync.WaitGroup
			)
			shared, line, began, order := rate.NewLimiter(bytesPerSecond, 8<<10), NewLine(), time.Now(), rand.New(rand.NewPCG(1, 2))
			for _, fault := range faults {
				members = append(members, &Link{Client: &http.Client{Transport: neighbour{blob, shared, &carried, fault}}, URL: "https://member"})
			}
			for range models {
				first, got := order.IntN(len(members)), make(Buffer, len(blob))
				pull := pullOf(line, blob, slices.Concat(members[first:], members[:first]))
				pulling.Go(func() {
					err := line.InTurn(t.Context(), len(blob), "", fair.Owner{""}, func() error { return pull.Into(t.Context(), got) })
					if err != nil || !bytes.Equal(got, blob) {
						t.Errorf("%s: %v", name, err)
					}
				})
			}
			pulling.Wait()
			took := time.Since(began)
			time.Sleep(time.Minute) // for what is still in flight
			needed := float64(models * len(blob))
			copies, slowness := float64(carried.Load())/needed, took.Seconds()*bytesPerSecond/needed
			t.Logf("%s: %.2f times the bytes, in %.2f times the line's time", name, copies, slowness)
			if copies > 1.15 || slowness > 1.5 {
				t.Fail()
			}
		})
	}
}

func TestTheFirstOfSeveralBulkyPullsHasANarrowLineToItself(t *testing.T) {
	const bytesPerSecond = 1 << 20
	synctest.Test(t, func(t *testing.T) {
		var pulling sync.WaitGroup
		shared, line, began := rate.NewLimiter(bytesPerSecond, 8<<10), NewLine(), time.Now()
		for _, c := range []struct{ size, seconds int }{{2 << 20, 3}, {2 << 20, 5}, {2 << 20, 7}, {2 << 20, 9}, {400 << 10, 1}} {
			blob := make([]byte, c.size)
			pull := pullOf(line, blob, []*Link{{Client: &http.Client{Transport: neighbour{blob, shared, new(atomic.Int64), ""}}, URL: "https://member"}})
			pull.OneByOne = true
			pulling.Go(func() {
				err := line.InTurn(t.Context(), c.size, "", fair.Owner{""}, func() error { return pull.Into(t.Context(), make(Buffer, c.size)) })
				if took := time.Since(began); err != nil || took.Seconds() > float64(c.seconds) {
					t.Errorf("%+v: got %v after %v", c, err, took)
				}
			})
			synctest.Wait()
		}
		pulling.Wait()
		time.Sleep(time.Minute) // for the senders to end
	})
}

func TestNoPullWaitsForAHugeOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		line, member := NewLine(), new(Link)
		err := line.oneByOne(ctx, 1<<30, func() (*Link, error) {
			return member, line.oneByOne(ctx, 9<<20, func() (*Link, error) { time.Sleep(time.Second); return member, nil })
		})
		if err != nil {
			t.Error(err)
		}
	})
}

func TestAPauseIsWaitedOutOnlyWhereLeavingWouldCostMore(t *testing.T) {
	for bytesPerSecond, want := range map[int64]time.Duration{10 << 20: firstPatience, 1 << 20: firstPatience, 128 << 10: 4 * time.Second, 24 << 10: longestPause} {
		var g gauge
		g.add(8*bytesPerSecond, 8*time.Second)
		if got := g.patience(firstPatience, queuedBytes); got != want {
			t.Errorf("at %d bytes a second it waits %v", bytesPerSecond, got)
		}
	}
}

func FuzzABlobGivesItsSizeOrAnError(f *testing.F) {
	model := bytes.Repeat([]byte("model"), 100_000)
	shrunk := wire.Encode(&wire.Blob{Data: compress.Shrink(model), Compressed: true})
	var got bytes.Buffer
	if err := copyBlob(&got, bytes.NewReader(shrunk), len(model)); err != nil || !bytes.Equal(got.Bytes(), model) {
		f.Fatalf("a compressed model did not come whole: %v", err)
	}
	f.Add(shrunk)
	f.Add(shrunk[:len(shrunk)/2])
	f.Add(wire.Encode(&wire.Blob{Data: compress.Shrink(bytes.Repeat(model, 8))}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var got bytes.Buffer
		if err := copyBlob(&got, bytes.NewReader(encoded), len(model)); got.Len() > len(model) || (err == nil) != (got.Len() == len(model)) {
			t.Errorf("%d bytes, and %v", got.Len(), err)
		}
	})
}

// A returner is a sender that refuses or hangs until a time.
type returner struct {
	sender
	at    time.Time
	hangs bool
}

func (s returner) RoundTrip(r *http.Request) (*http.Response, error) {
	if time.Now().After(s.at) {
		return s.sender.RoundTrip(r)
	}
	if s.hangs {
		<-r.Context().Done()
	}
	return nil, io.ErrUnexpectedEOF
}

// R10
func TestAPullLeavesALiarOnceAnHonestHolderIsBack(t *testing.T) {
	blob := bytes.Repeat([]byte("model"), 4<<20)
	for _, hangs := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var members []*Link
			back := time.Now().Add(time.Minute)
			for _, s := range []http.RoundTripper{returner{sender{blob, 1 << 30}, back, hangs}, sender{blob, 16 << 10}} {
				members = append(members, &Link{Client: &http.Client{Transport: s}, URL: "https://member"})
			}
			if err := pullOf(NewLine(), blob, members).Into(t.Context(), make(Buffer, len(blob))); err != nil || time.Since(back) > time.Minute {
				t.Errorf("if it hung: %t, the pull gave %v, %v after it was back", hangs, err, time.Since(back))
			}
			time.Sleep(2 * time.Second) // for the senders to end
		})
	}
}

// F520. The line is narrow, and f members hang throughout.
func TestAskingSilentMembersAgainCostsASlowPullLittle(t *testing.T) {
	blob := bytes.Repeat([]byte("model"), 4<<20)
	took := func(silent int) (took time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			var members []*Link
			hung, began := returner{at: time.Now().Add(24 * time.Hour), hangs: true}, time.Now()
			for _, s := range append(slices.Repeat([]http.RoundTripper{hung}, silent), sender{blob, 16 << 10}) {
				members = append(members, &Link{Client: &http.Client{Transport: s}, URL: "https://member"})
			}
			if err := pullOf(NewLine(), blob, members).Into(t.Context(), make(Buffer, len(blob))); err != nil {
				t.Errorf("beside %d silent members: %v", silent, err)
			}
			took = time.Since(began)
			time.Sleep(2 * time.Second) // for the senders to end
		})
		return took
	}
	alone := took(0)
	for _, silent := range []int{3, 10} {
		if beside := took(silent); beside > alone*115/100 {
			t.Errorf("it takes %v alone, and %v beside %d silent members", alone, beside, silent)
		}
	}
}
