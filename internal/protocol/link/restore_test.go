package link

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestALiarNeitherWidensNorNarrowsARestore(t *testing.T) {
	for _, lie := range []*wire.Restore{nil, {Height: 1, Challenges: []string{"x"}}, {Height: 99, Challenges: []string{"x", "b", "x", "a", "x"}}} {
		got := AssuredRestore([]*wire.Restore{{Height: 7, Challenges: []string{"a", "b"}}, lie, {Height: 7, Challenges: []string{"a", "b"}}}, 1)
		if got.Height != 7 || !slices.Equal(got.Challenges, []string{"a", "b"}) {
			t.Errorf("with the lie %v, the restore is %v", lie, got)
		}
	}
}
