package hospital

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

var (
	testKey        = identity.NewKey()
	testConsortium = wire.Hash([]byte("a consortium"))
)

func testSpec(name string) *wire.ChallengeSpec {
	return &wire.ChallengeSpec{
		Name: name, Features: []string{"x"}, Targets: []*wire.Target{{Label: "y", Classes: []string{"well", "ill"}, DefaultClass: 1, Bins: 2}},
		Lanes: 2, SilenceMs: 10_000, StallMs: 60_000, MaxModelBytes: 8 << 20, MaxModelCost: 60_000,
	}
}

func writeFile(t *testing.T, name, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// setOf returns a challenge's set with these rows, each a feature and a label.
func setOf(t *testing.T, challenge string, rows ...string) *recordSet {
	t.Helper()
	path := writeFile(t, "records.csv", "x,y\n"+strings.Join(rows, "\n")+"\n")
	return must(loaderOf(testKey).load(t.Context(), path, ledger.TestPanel(challenge), testSpec(challenge)))
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// wantError checks that err holds text, or is nil if text is empty.
func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if (err == nil) != (text == "") || !strings.Contains(fmt.Sprint(err), text) {
		t.Errorf("got the error %v, want %q", err, text)
	}
}

func loaderOf(key *identity.Key) recordLoader {
	return recordLoader{key: key, consortium: testConsortium, cores: 1, scratch: os.TempDir(), inMemory: new(atomic.Int64)}
}
