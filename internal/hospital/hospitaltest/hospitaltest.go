// Package hospitaltest has the key, the terms and the helpers that the tests of a hospital's packages share.
package hospitaltest

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

var (
	Key        = identity.NewKey()
	Consortium = wire.Hash([]byte("a consortium"))
)

func Spec(name string) *wire.ChallengeSpec {
	return &wire.ChallengeSpec{
		Name: name, Features: []string{"x"}, Targets: []*wire.Target{{Label: "y", Classes: []string{"well", "ill"}, DefaultClass: 1, Bins: 2}},
		Lanes: 2, SilenceMs: 10_000, StallMs: 60_000, MaxModelBytes: 8 << 20, MaxModelCost: 60_000,
	}
}

func WriteFile(t testing.TB, name, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// WantError checks that err holds text, or is nil if text is empty.
func WantError(t *testing.T, err error, text string) {
	t.Helper()
	if (err == nil) != (text == "") || !strings.Contains(fmt.Sprint(err), text) {
		t.Errorf("got the error %v, want %q", err, text)
	}
}
