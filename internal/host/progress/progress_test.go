package progress

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyLongWorkIsDescribedAndEverLessOften(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		said := make(chan string, 10)
		ctx := Watch(t.Context(), func(line string) { said <- line })
		quick, long, unwatched := Begin(ctx, "quick", 1), Begin(ctx, "reading", 40), Begin(t.Context(), "unwatched", 1)
		time.Sleep(2 * time.Second)
		quick.End()
		unwatched.Add(1)
		time.Sleep(2 * time.Second)
		long.Add(10)
		time.Sleep(10 * time.Second)
		long.Add(30)
		time.Sleep(10 * time.Second)
		long.End()
		unwatched.End()
		time.Sleep(time.Hour)
		close(said)
		var lines []string
		for line := range said {
			lines = append(lines, line)
		}
		if want := []string{"reading: 3s so far", "reading: 10 of 40, about 27s to go", "reading: 40 in 21s"}; !slices.Equal(lines, want) {
			t.Errorf("it said %q", lines)
		}
	})
}
