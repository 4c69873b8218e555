package rowprover

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/rowproof"
)

// F370. Whoever proves the inference derives its openings alone, and members refuse a report whose own differ.
func TestTheSeedApartGivesTheFirstOpenings(t *testing.T) {
	counts, seed := []uint64{41, 9, 7}, [32]byte{1}
	for splits, given := range map[bool][32]byte{false: seed, true: SeedApart(seed)} {
		for apart := 1; apart <= len(counts); apart++ {
			s := &rowproof.Statement{Context: []byte("tally 1"), Apart: apart, SplitsSeed: splits}
			if !slices.Equal(Openings(s, testKey, counts, &seed)[:apart], DeriveOpenings(testKey, s.Context, counts[:apart], &given)) {
				t.Errorf("with %d of %d counts apart, and the seed split: %t, the openings differ", apart, len(counts), splits)
			}
		}
	}
}
