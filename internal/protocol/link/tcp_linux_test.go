package link

import (
	"net/http"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAStreamHoldsBytesOnlyUntilTheOtherMachineHasThem(t *testing.T) {
	const messages = 64
	mayRead := make(chan struct{})
	late := func(w http.ResponseWriter, r *http.Request) {
		s, err := Accept(w, r, echoLimit, nil)
		<-mayRead
		for err == nil {
			err = s.Receive(new(wire.Blob))
		}
	}
	s, err := dial(t, identity.NewKey(), serve(t, late)).Open(t.Context(), GossipStream)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	sent := make(chan struct{})
	go func() {
		defer close(sent)
		for range messages { // more than the other machine's buffers take
			s.Send(&wire.Blob{Data: make([]byte, echoLimit/2)})
		}
	}()
	await := func(holds bool) {
		for deadline := time.Now().Add(time.Minute); s.MayHoldBytes() != holds; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("it holds bytes: %t", !holds)
			}
		}
	}
	await(true)
	close(mayRead)
	<-sent
	await(false)
}
