package member

import (
	"context"
	"fmt"
	"time"
)

// stopSeconds is how long a member's parts have to stop.
const stopSeconds = 60

// awaitStop returns nil once stopped is closed, or an error if that takes too long after life has ended. The process must
// then exit, so that its supervisor can start it again. Its data folder is as after a crash, which it is made to bear.
func awaitStop(life context.Context, stopped <-chan struct{}) error {
	<-life.Done()
	for range stopSeconds { // one by one, so that a pause of the whole process counts as one
		select {
		case <-stopped:
			return nil
		case <-time.After(time.Second):
		}
	}
	return fmt.Errorf("this member's parts have not stopped in %d s, so it exits; start it again (it was stopping for: %v)", stopSeconds, context.Cause(life))
}
