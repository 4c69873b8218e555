package wait

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnTakesOneValueOrGivesUp(t *testing.T) {
	values := make(chan int, 2)
	values <- 1
	values <- 2
	if !On(t.Context(), values) || len(values) != 1 {
		t.Errorf("%d of 2 values are left", len(values))
	}
	<-values
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if On(ended, values) {
		t.Error("it took a value from an empty channel")
	}
	close(values)
	if !On(t.Context(), values) {
		t.Error("it did not see the channel closed")
	}
}

func TestEachKeepsToItsLimitAndGoesOnAfterAnError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		failure, began, done := errors.New("failed"), time.Now(), make([]string, 5)
		err := Each([]string{"a", "b", "c", "d", "e"}, 2, func(i int, item string) error {
			time.Sleep(time.Second)
			done[i] = item
			if i == 0 {
				return failure
			}
			return nil
		})
		if took := time.Since(began); err != failure || strings.Join(done, "") != "abcde" || took != 3*time.Second {
			t.Errorf("did %q in %v, and got %v", done, took, err)
		}
	})
}
