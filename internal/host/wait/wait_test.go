package wait

import (
	"context"
	"testing"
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
