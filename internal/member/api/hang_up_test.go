package api

import (
	"net/http/httptest"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/fair"
)

// A caller has stopped reading, and its request has run out of time. Just as its connection is closed, which gives memory
// back to the capacity, another caller evicts that request, which happens with the capacity locked.
func TestEvictingARequestWhoseConnectionIsBeingClosedDoesNotLockTheCapacity(t *testing.T) {
	capacity := fair.NewCapacity(100)
	connection, calls := capacity.Pool(10).Claim(fair.Owner{"stalled"}, 1, func() {}), capacity.Pool(10)
	closing, evicting, evicted := make(chan struct{}), make(chan struct{}), make(chan struct{})
	a := &account{ResponseWriter: httptest.NewRecorder(), cancel: func() {}, leaving: make(chan struct{}, 1), writing: true}
	a.hangUp = func() {
		close(closing)
		<-evicting
		connection.Release()
	}
	calls.Claim(fair.Owner{"stalled"}, 10, func() {
		close(evicting)
		a.abort()
	})
	a.abort()
	<-closing
	go func() {
		calls.Claim(fair.Owner{"other"}, 1, func() {})
		close(evicted)
	}()
	select {
	case <-evicted:
	case <-time.After(time.Minute):
		t.Fatal("the capacity is locked for good, so the member takes no connection and no call")
	}
}
