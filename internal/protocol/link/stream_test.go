package link

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const echoLimit = 512 << 10

// echo sends each message back behind the caller's key, and turns strangers away.
func echo(w http.ResponseWriter, r *http.Request) {
	var refusal error
	if Caller(r.Context()) == nil {
		refusal = Send(wire.Refuse(wire.Reason_REASON_NOT_ALLOWED, "show a key"))
	}
	s, err := Accept(w, r, echoLimit, refusal)
	if err != nil {
		return
	}
	defer s.Close()
	for blob := new(wire.Blob); s.Receive(blob) == nil; {
		s.Send(&wire.Blob{Data: append(bytes.Clone(Caller(r.Context())), blob.Data...)})
	}
}

func TestStreamCarriesMessagesInOrderUpToItsLimit(t *testing.T) {
	key := identity.NewKey()
	s, err := dial(t, key, serve(t, echo)).Open(t.Context(), GossipStream)
	if err != nil {
		t.Fatal(err)
	}
	sent := [][]byte{nil, []byte("short"), bytes.Repeat([]byte("long"), 100<<10)}
	go s.Together(func() error {
		return errors.Join(s.Ping(), s.Send(&wire.Blob{Data: sent[0]}), s.Send(&wire.Blob{Data: sent[1]}), s.Send(&wire.Blob{Data: sent[2]}))
	})
	got := new(wire.Blob)
	for _, data := range sent {
		if err := s.Receive(got); err != nil || !bytes.Equal(got.Data, append(key.Public(), data...)) {
			t.Fatalf("sent %d bytes, and got %d: %v", len(data), len(got.Data), err)
		}
	}
	if s.RoundTrip() <= 0 {
		t.Error("the ping was not answered")
	}
	s.Send(&wire.Blob{Data: make([]byte, echoLimit)})
	if err := s.Receive(got); err == nil {
		t.Error("a message over the limit was read")
	}
}

func TestASpooledMessageIsReceivedLikeAnyOther(t *testing.T) {
	key := identity.NewKey()
	s, err := dial(t, key, serve(t, echo)).Open(t.Context(), GossipStream)
	file, fileErr := os.CreateTemp(t.TempDir(), "")
	if err := errors.Join(err, fileErr); err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	for i, data := range [][]byte{bytes.Repeat([]byte("long"), 100<<10), []byte("short"), []byte("not spooled")} {
		got, err := new(wire.Blob), s.Send(&wire.Blob{Data: data})
		if i < 2 {
			err = errors.Join(err, s.Spool(file))
		}
		if err := errors.Join(err, s.Receive(got)); err != nil || !bytes.Equal(got.Data, append(key.Public(), data...)) {
			t.Fatalf("sent %d bytes, and got %d: %v", len(data), len(got.Data), err)
		}
	}
}

func TestStreamIsRefusedLikeACall(t *testing.T) {
	card := serve(t, echo)
	if _, err := dial(t, nil, card).Open(t.Context(), GossipStream); Refusal(err).GetReason() != wire.Reason_REASON_NOT_ALLOWED {
		t.Errorf("a stranger got %v", err)
	}
	card.Key = identity.NewKey().Public()
	if _, err := dial(t, identity.NewKey(), card).Open(t.Context(), GossipStream); err == nil {
		t.Error("a stream was opened to a server with another key")
	}
	if wait := RetryAfter(ErrorOf(FailureOf(Busy("full", 3*time.Second)))); wait != 3*time.Second {
		t.Errorf("a busy member asked for %v", wait)
	}
}

func TestStreamToASilentMemberEnds(t *testing.T) {
	card := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if s, err := Accept(w, r, echoLimit, nil); err == nil {
			defer s.Close()
			<-t.Context().Done()
		}
	})
	l, err := dialPinging(nil, card, Routes{}, time.Millisecond)
	if err != nil {
		t.Fatal(err)
	}
	s, err := l.Open(t.Context(), GossipStream)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := s.Next(); err == nil {
		t.Error("a message came")
	}
}

// An idle hospital only listens to its duties, and a member that heard nothing of it would show it as silent.
func TestACallerThatOnlyListensIsStillHeard(t *testing.T) {
	heard := make(chan struct{})
	card := serve(t, func(w http.ResponseWriter, r *http.Request) {
		s, err := Accept(w, r, echoLimit, nil)
		if err != nil {
			return
		}
		defer s.Close()
		go s.Next()
		for s.heard.Load() == 0 && s.Send(new(wire.Answers)) == nil {
			time.Sleep(time.Millisecond)
		}
		close(heard)
	})
	l, err := dialPinging(nil, card, Routes{}, 500*time.Millisecond)
	if err != nil {
		t.Fatal(err)
	}
	s, err := l.Open(t.Context(), GossipStream)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	go func() {
		for s.Receive(new(wire.Answers)) == nil {
		}
	}()
	select {
	case <-heard:
	case <-time.After(30 * time.Second):
		t.Error("the member has heard nothing")
	}
}

// The ping is behind a message that the member does not read, or that has yet to arrive whole.
func TestAHospitalHearsFromAMemberThatIsGettingItsBytes(t *testing.T) {
	for _, reads := range []bool{true, false} {
		t.Run(fmt.Sprint(reads), func(t *testing.T) {
			t.Parallel()
			card := serveWithLimits(t, func(w http.ResponseWriter, r *http.Request) {
				if reads {
					echo(w, r)
				} else if s, err := Accept(w, r, echoLimit, nil); err == nil {
					defer s.Close()
					s.Next()
					<-t.Context().Done()
				}
			})
			s, err := dial(t, identity.NewKey(), card).Open(t.Context(), RequestsStream)
			if err != nil {
				t.Fatal(err)
			}
			defer s.Close()
			got := make([]byte, headerBytes)
			err = errors.Join(s.write(binary.BigEndian.AppendUint32(nil, 1000)), s.Ping())
			if _, readErr := io.ReadFull(s.reader, got); errors.Join(err, readErr) != nil || binary.BigEndian.Uint32(got) != pong {
				t.Errorf("got %x: %v, %v", got, err, readErr)
			}
		})
	}
}

func TestALowerLimitEndsAStreamOnlyIfALongerMessageIsComing(t *testing.T) {
	s, err := dial(t, identity.NewKey(), serve(t, echo)).Open(t.Context(), GossipStream)
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		limit int
		ends  bool
	}{{2000, false}, {500, true}} {
		err := s.Send(&wire.Blob{Data: make([]byte, 1000)})
		if _, nextErr := s.Next(); errors.Join(err, nextErr) != nil {
			t.Fatal(err, nextErr)
		}
		s.SetLimit(c.limit)
		if err := errors.Join(s.Receive(new(wire.Blob)), s.Send(new(wire.Blob)), s.Receive(new(wire.Blob))); (err != nil) != c.ends {
			t.Errorf("with a limit of %d: %v", c.limit, err)
		}
	}
}

func TestABeatIsNeitherAnsweredNorTakenForAMessage(t *testing.T) {
	s, err := dial(t, identity.NewKey(), serveWithLimits(t, echo)).Open(t.Context(), GossipStream)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	sent, got := &wire.Blob{Data: []byte("after")}, make([]byte, headerBytes)
	err = errors.Join(s.Beat(), s.Send(sent))
	if _, readErr := io.ReadFull(s.reader, got); errors.Join(err, readErr) != nil || int(binary.BigEndian.Uint32(got)) != len(wire.Encode(sent))+32 { // the echo has the key
		t.Errorf("got %x: %v, %v", got, err, readErr)
	}
}
