package link

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/fair"
)

// endless answers every call with a body that has no end.
type endless struct{}

func (endless) Read(p []byte) (int, error) { return len(p), nil }

func (e endless) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(e)}, nil
}

func TestAPeersLongAnswersGiveWayToAnothers(t *testing.T) {
	const size = 1 << 20
	pool := fair.NewPool(AnswerCopies * size)
	call := func(peer string) io.Reader {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+peer, new(bytes.Buffer))
		request.Header.Set("Content-Type", "application/proto")
		response, err := Charged{&Link{Client: &http.Client{Transport: endless{}}}, pool, fair.Owner{peer}}.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		return response.Body
	}
	first := call("liar")
	if _, err := io.CopyN(io.Discard, first, size-1); err != nil {
		t.Fatal(err)
	}
	if _, err := io.CopyN(io.Discard, call("liar"), size/4); !errors.Is(err, errNoRoom) {
		t.Errorf("its second answer gives %v", err)
	}
	if _, err := io.CopyN(io.Discard, call("honest"), size/4); err != nil {
		t.Errorf("another peer's answer gives %v", err)
	}
	if _, err := io.CopyN(io.Discard, first, 1); !errors.Is(err, errNoRoom) {
		t.Errorf("its first answer goes on: %v", err)
	}
}

func TestAStalledAnswerPaysForTheBufferThatItWasGiven(t *testing.T) {
	pool := fair.NewPool(1 << 20)
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://liar", new(bytes.Buffer))
	request.Header.Set("Content-Type", "application/proto")
	response, err := Charged{&Link{Client: &http.Client{Transport: endless{}}}, pool, fair.Owner{"liar"}}.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := response.Body.Read(make([]byte, 1, 512<<10)); err != nil || pool.Held(nil) < 512<<10 {
		t.Errorf("it is charged %d bytes: %v", pool.Held(nil), err)
	}
}

// Connect would hand such a codec the buffer of an earlier and longer message, to hold for as long as its reader stalls.
func TestNoMessageIsEncodedIntoARecycledBuffer(t *testing.T) {
	if _, appends := any(codec{}).(interface {
		MarshalAppend([]byte, any) ([]byte, error)
	}); appends {
		t.Error("the codec appends")
	}
}
