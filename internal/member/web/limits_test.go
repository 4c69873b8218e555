package web

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

// These tests run on a simulated clock, so they assert on limits and not on speed.

// flood has many goroutines do something again and again, for a minute.
func flood(do func()) {
	var all sync.WaitGroup
	end := time.Now().Add(time.Minute)
	for range 100 {
		all.Go(func() {
			for time.Now().Before(end) {
				do()
			}
		})
	}
	all.Wait()
}

func TestAFloodGetsItsShareOfACoreAndOthersStillGetATurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cost = 50 * time.Millisecond
		l, began := newLimits(), time.Now()
		var worked, waited time.Duration
		go func() {
			time.Sleep(30 * time.Second)
			asked := time.Now()
			l.inTurn(t.Context(), "someone else", func() error { waited = time.Since(asked); return nil })
		}()
		flood(func() {
			err := l.inTurn(t.Context(), "flooder", func() error { time.Sleep(cost); worked += cost; return nil })
			if errors.Is(err, errBusy) {
				time.Sleep(cost)
			}
		})
		if most := time.Since(began)/4 + coreBurst + cost; worked > most || worked < most/2 {
			t.Errorf("the flood got %v, and its share is %v", worked, most)
		}
		if waited == 0 || waited > 12*cost {
			t.Errorf("another visitor waited %v", waited)
		}
	})
}

func TestDownloadsKeepToTheirRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, began, body := newLimits(), time.Now(), make([]byte, 1<<20)
		var sent atomic.Int64
		flood(func() { l.paced(t.Context(), io.Discard).Write(body); sent.Add(int64(len(body))) })
		if most := time.Since(began).Seconds()*bytesPerSecond + bytesBurst; float64(sent.Load()) > 1.01*most {
			t.Errorf("%d bytes were sent, and the limit is %.0f", sent.Load(), most)
		}
	})
}

func TestVisitorsShareConfirmationsButNeverOneFromBeforeTheyAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var begun, finished atomic.Int64
		c := &confirmer{confirm: func(context.Context) error {
			number := begun.Add(1)
			time.Sleep(30 * time.Millisecond)
			finished.Store(number)
			return nil
		}}
		var visits atomic.Int64
		flood(func() {
			time.Sleep(time.Duration(visits.Add(1)%97) * time.Millisecond)
			if before := begun.Load(); !c.isCurrent(t.Context()) || finished.Load() <= before {
				t.Errorf("a visitor who came after confirmation %d began was answered by %d", before, finished.Load())
			}
		})
		if most := int64(time.Minute/confirmGap) + 3; begun.Load() > most {
			t.Errorf("%d visits caused %d confirmations", visits.Load(), begun.Load())
		}
	})
}

func TestAnAddressThatAsksTooOftenIsTurnedAway(t *testing.T) {
	m := newMember(t, ledgertest.Found(1, 1))
	synctest.Test(t, func(t *testing.T) {
		statusFor := func(address int) int {
			request, recorder := httptest.NewRequest(http.MethodGet, "/static/icon.svg", nil), httptest.NewRecorder()
			request.RemoteAddr = fmt.Sprintf("192.0.2.%d:1", address)
			request.Header.Set("If-None-Match", `W/"`+assets()["icon.svg"].version+`"`)
			request.Header.Set("Accept-Encoding", "gzip")
			m.site.ServeHTTP(recorder, request)
			return recorder.Code
		}
		for range visitorBurst {
			statusFor(1)
		}
		if other, flooder := statusFor(2), statusFor(1); flooder != http.StatusTooManyRequests || other != http.StatusNotModified {
			t.Errorf("the flooder got %d, and another visitor %d", flooder, other)
		}
		began := time.Now()
		for address := range 5000 {
			statusFor(3 + address%250)
		}
		if least := (5000 - 2*visitorBurst) * time.Second / requestsPerSecond; time.Since(began) < least-time.Millisecond {
			t.Errorf("many addresses together got 5,000 answers in %v", time.Since(began))
		}
	})
}
