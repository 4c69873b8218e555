package web

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools of buffers
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// A weigher is a visitor who keeps nothing, and notes the memory in use as the answer begins to come.
type weigher struct {
	*httptest.ResponseRecorder
	live, received int
}

func (w *weigher) Write(piece []byte) (int, error) {
	if w.received == 0 {
		w.live = liveBytes()
	}
	w.received += len(piece)
	return len(piece), nil
}

// It is not parallel, since it weighs the whole heap.
func TestABoardAndItsDownloadTakeLittleMemoryForEachScore(t *testing.T) {
	if testing.Short() {
		t.Skip("it publishes hundreds of scores")
	}
	const n = 400
	m := largeBoard(t, n, 5)
	m.get("/submissions/1", http.StatusOK) // which parses the templates
	before, w := liveBytes(), &weigher{ResponseRecorder: httptest.NewRecorder()}
	m.get("/challenges/flu", http.StatusOK)
	m.site.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/challenges/flu/leaderboard.json", nil))
	if taken := w.live - before; taken > n*(2<<10)+1<<20 || w.received < 4<<20 {
		t.Errorf("a file of %d kB took %d kB", w.received>>10, taken>>10)
	}
	runtime.KeepAlive(m)
}

// A failingMember can read its ledger only so many times.
type failingMember struct {
	*member
	reads int
}

func (f *failingMember) Read(read func(*ledger.View) error) error {
	f.reads--
	if f.reads < 0 {
		return errors.New("the disk has failed")
	}
	return f.member.Read(read)
}

func TestADownloadIsWholeOrIsSeenToFail(t *testing.T) {
	t.Parallel()
	m := largeBoard(t, 20, 5)
	download := func(address string) ([]byte, error) {
		server := httptest.NewServer(m.site)
		defer server.Close()
		answer, err := server.Client().Get(server.URL + address) // with gzip
		if err != nil {
			return nil, err
		}
		defer answer.Body.Close()
		return io.ReadAll(answer.Body)
	}
	for _, address := range []string{"/challenges/flu/leaderboard.csv", "/challenges/flu/leaderboard.json"} {
		m.site.member = m
		if !bytes.Equal(lt.Must(download(address)), []byte(m.get(address, http.StatusOK).body)) {
			t.Errorf("%s differs with gzip", address)
		}
		m.site.member = &failingMember{m, 10}
		if file, err := download(address); err == nil {
			t.Errorf("%s seemed whole at %d bytes", address, len(file))
		}
	}
}
