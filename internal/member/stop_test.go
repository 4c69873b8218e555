package member

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAMemberThatCannotStopExits(t *testing.T) {
	for stopsAfter, exits := range map[time.Duration]bool{time.Hour + 30*time.Second: false, 2 * time.Hour: true} {
		synctest.Test(t, func(t *testing.T) {
			life, end := context.WithTimeout(t.Context(), time.Hour)
			defer end()
			stopped := make(chan struct{})
			defer time.AfterFunc(stopsAfter, func() { close(stopped) }).Stop()
			if err := awaitStop(life, stopped); (err != nil) != exits {
				t.Errorf("its life ends after an hour, and its parts stop after %v: %v", stopsAfter, err)
			}
		})
	}
}
