package link

import (
	"context"
	"net/http/httptrace"
	"testing"
	"testing/synctest"
	"time"
)

// S1061
func TestALongUploadFillsItsLineThoughItsMemberIsShortOfCores(t *testing.T) {
	const size, bytesPerSecond, period, stall = 16_000_000, 5e6 / 8, time.Second, 500 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		p := &Push{Line: NewLine(), Size: size, Faulty: 1, Patience: time.Second}
		began, lineFree := time.Now(), time.Now()
		err := p.To(t.Context(), new(Link), 0, func(ctx context.Context, from, to int) (int, error) {
			crossing := max(time.Until(lineFree), 0) + time.Duration(to-from)*time.Second/bytesPerSecond
			lineFree = time.Now().Add(crossing)
			httptrace.ContextClientTrace(ctx).WroteRequest(httptrace.WroteRequestInfo{})
			time.Sleep(crossing)
			time.Sleep(stall - time.Since(began.Add(-stall))%period)
			return to, nil
		}, func(context.Context) error { return nil })
		slowness := time.Since(began).Seconds() * bytesPerSecond / size
		t.Logf("%.2f times the line's time", slowness)
		if err != nil || slowness > 1.08 {
			t.Errorf("that is too slow, or it failed: %v", err)
		}
	})
}
