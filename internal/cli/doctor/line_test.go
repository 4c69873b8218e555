package doctor

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"
)

func TestALineIsMeasuredBesideSilentMembers(t *testing.T) {
	for mbit, want := range map[float64]Verdict{0.5: Warn, 10: Warn, 30: OK, 200: OK} {
		synctest.Test(t, func(t *testing.T) {
			const packet = 1 << 10
			line := rate.NewLimiter(rate.Limit(mbit*1e6/8), packet)
			far := func(ctx context.Context, bytes int) error {
				for range bytes / packet {
					if err := line.WaitN(ctx, packet); err != nil {
						return err
					}
				}
				time.Sleep(80 * time.Millisecond)
				return nil
			}
			silent := func(ctx context.Context, _ int) error {
				<-ctx.Done()
				return ctx.Err()
			}
			got := measure(t.Context(), append(slices.Repeat([]probe{far}, 9), silent, silent, silent), 1000)
			if finding := HospitalLine.judge(got, got); got < 0.75*mbit || got > 1.05*mbit || finding.Verdict != want {
				t.Errorf("a line of %g Mbit/s: %v", mbit, finding)
			}
		})
	}
}
