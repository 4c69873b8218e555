package score

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"testing"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The digest was made by the code of version 2. It rests on [cohortKinds] and on how bins are fitted, so if those change, make it again with that code.
func TestVersion2KeepsEveryFigureIntervalAndBound(t *testing.T) {
	if testing.Short() {
		t.Skip("takes a few seconds")
	}
	const records = 3000
	digest, decimals := sha256.New(), regexp.MustCompile(`\d+\.\d{8,}(e-\d+)?`)
	for _, k := range cohortKinds() {
		for i, noise := range []trialNoise{trialNoises[0], trialNoises[1], trialNoises[2], trialNoises[0], trialNoises[2]} {
			p, random := populationOf(k, noise, i > 2, records), rand.New(rand.NewPCG(2, 1))
			if p == nil {
				continue
			}
			s := p.scoreOf(records, p.countsOf(random.Perm(records)), p.noise(random), func(row *wire.Row) { row.Figures, row.Sampling = 2, &wire.Sampling{Stride: 2, RareStride: 2} })
			pinned := []any{s.Result, s.Subgroups, s.RankBound, s.Withdrawals, s.Privacy}
			for _, table := range s.Scored() {
				pinned = append(pinned, table.Curves())
			}
			digest.Write(decimals.ReplaceAllFunc(must(json.Marshal(pinned)), func(number []byte) []byte {
				return fmt.Appendf(nil, "%.7f", must(strconv.ParseFloat(string(number), 64)))
			}))
		}
	}
	if got, want := fmt.Sprintf("%x", digest.Sum(nil)), "f161e926bea63fd68757071112a034ac07f3a34307adc738d85894790784a801"; got != want {
		t.Errorf("the scores' digest is %s, not %s", got, want)
	}
}
