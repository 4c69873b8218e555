package bench

import (
	"encoding/hex"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/lab/clear"
	"github.com/tallyboard/tallyboard/internal/lab/player"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// The score here is really encrypted, tossed for and decrypted.
func TestAScoreWithNoiseIsComparedExactly(t *testing.T) {
	c := ledgertest.New(1)
	spec := c.NoisySpec("sepsis", 300, 600)
	spec.Targets[0].Bins = 32
	c.Launch(spec, []uint64{10, 20, 30, 40, 50}, "ada")
	tally := c.Tally(c.Score("ada", "sepsis", "model"))
	panel := ledgertest.Must(c.View().Panel(tally.Panel))

	for name, spoil := range map[string]func(*score.Score, map[int]*identity.Key){
		"":                        func(*score.Score, map[int]*identity.Key) {},
		"a bin off by one":        func(s *score.Score, _ map[int]*identity.Key) { s.Signed.Histogram[1][1]++ },
		"another coin":            func(s *score.Score, _ map[int]*identity.Key) { s.Privacy.Coin = hex.EncodeToString(make([]byte, 32)) },
		"another width":           func(s *score.Score, _ map[int]*identity.Key) { s.Privacy.Width++ },
		"a second draw":           func(_ *score.Score, keys map[int]*identity.Key) { keys[3] = identity.NewKey() },
		"the matrix in its place": func(s *score.Score, _ map[int]*identity.Key) { s.Signed.Histogram = nil },
	} {
		s := ledgertest.Must(score.Of(spec, panel, ledgertest.Must(state.RowOf(tally))))
		keys, answers := map[int]*identity.Key{}, make([]clear.Result, 1)
		var bySet [][]uint64
		for seat := range uint32(5) {
			counts := c.Counts(tally.Number, seat)[:4+2*32]
			answers[0].Add(clear.Result{Counts: counts})
			keys[int(seat)], bySet = c.Key(ledgertest.HospitalName(seat)), append(bySet, slices.Clone(counts))
		}
		answers[0].BySet = bySet
		spoil(s, keys)
		player.RebuildNoise(c.Trust.ID, keys, func(_, hospital int) *identity.Key { return keys[hospital] }, []player.Question{{Hospitals: []int{0, 1, 2, 3, 4}, Noise: noiseQuestion(s)}}, answers)
		if err := checkCounts(s, answers[0]); (err == nil) != (name == "") {
			t.Errorf("%q: %v", name, err)
		}
		if checkKind(&attempt{noisy: true}, s) != nil || checkKind(new(attempt), s) == nil {
			t.Error("the kind of a score is not held against its challenge")
		}
	}
}
