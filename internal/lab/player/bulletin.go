package player

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"
)

const (
	// longPoll is how long a reader is kept waiting for news.
	longPoll = 5 * time.Second
	// readTimeout ends a read whose other end has gone silent.
	readTimeout = longPoll + 10*time.Second
)

// A bulletin is a value that one side changes and the other reads over HTTP. It is the only
// kind of traffic between the driver and the players, so neither accepts anything from the other.
type bulletin[T any] struct {
	mu      sync.Mutex
	value   T // nothing that it refers to is changed in place
	version int64
	changed chan struct{}
}

func newBulletin[T any](value T) *bulletin[T] {
	// Versions start from the time, so that a reader notices a restart.
	return &bulletin[T]{value: value, version: time.Now().UnixNano(), changed: make(chan struct{})}
}

func (b *bulletin[T]) change(edit func(*T)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	edit(&b.value)
	close(b.changed)
	b.version, b.changed = b.version+1, make(chan struct{})
}

func (b *bulletin[T]) get() (value T, version string, changed <-chan struct{}) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.value, strconv.FormatInt(b.version, 10), b.changed
}

// await returns the first value that is ready.
func (b *bulletin[T]) await(ctx context.Context, ready func(T) bool) (T, error) {
	for {
		value, _, changed := b.get()
		if ready(value) {
			return value, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return value, context.Cause(ctx)
		}
	}
}

// serve lets anyone read the bulletin of this run, until stop is called.
func (b *bulletin[T]) serve(address, run string) (stop func() error, _ error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /"+run, func(w http.ResponseWriter, r *http.Request) {
		if _, version, changed := b.get(); version == r.FormValue("after") {
			select {
			case <-changed:
			case <-time.After(longPoll):
			}
		}
		value, version, _ := b.get()
		w.Header().Set("Version", version)
		json.NewEncoder(w).Encode(value)
	})
	server := &http.Server{Handler: mux, ReadHeaderTimeout: readTimeout}
	go server.Serve(listener)
	return server.Close, nil
}

// follow hands over each new value of another machine's bulletin, through any outage, until ctx ends.
func follow[T any](ctx context.Context, address, run string, take func(T)) {
	client := &http.Client{Transport: new(http.Transport), Timeout: readTimeout}
	defer client.CloseIdleConnections()
	for known := ""; ctx.Err() == nil; {
		var value T
		version, err := fetch(ctx, client, fmt.Sprintf("http://%s/%s?after=%s", address, run, known), &value)
		if err != nil {
			time.Sleep(100 * time.Millisecond)
		} else if version != known {
			known = version
			take(value)
		}
	}
}

func fetch(ctx context.Context, client *http.Client, url string, value any) (version string, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return "", err
	}
	response, err := client.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	// Another run's answer is "404 page not found", which does not decode.
	return response.Header.Get("Version"), json.NewDecoder(response.Body).Decode(value)
}
