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
