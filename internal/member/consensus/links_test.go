package consensus

import (
	"slices"
	"testing"

	"github.com/cometbft/cometbft/p2p"
)

func TestLinksAreDrawnAtRandomFromThoseWhoAreHeard(t *testing.T) {
	peers, isHeard := []p2p.ID{"a", "b", "c", "silent"}, func(id p2p.ID) bool { return id != "silent" }
	drawn := map[p2p.ID]bool{}
	for range 200 {
		drawn[draw(peers, 1, isHeard)[0]] = true
	}
	if len(drawn) != 3 || drawn["silent"] {
		t.Errorf("it draws %v", drawn)
	}
	if all := draw(peers, 9, isHeard); !slices.Equal(slices.Sorted(slices.Values(all)), peers) || len(draw(peers, -1, isHeard)) > 0 {
		t.Errorf("asked for more than there are, it draws %v", all)
	}
}
