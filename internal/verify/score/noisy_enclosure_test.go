package score

import (
	"math/rand/v2"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// W480: few bins lower average precision, and only exact counts showed by how much they could.
func TestAScoreWithNoiseSaysWhatItsBinsCostInAveragePrecision(t *testing.T) {
	const records = 50_000
	k, random := cohortKind{target: target.Numbered(2, 16), draw: ofRisk(-5.5, 2, false)}, rand.New(rand.NewPCG(4, 8))
	unbinned := trueOfRisk(k.target, populationOf(cohortKind{target: target.Numbered(2, 0), draw: k.draw}, trialNoises[0], false, records).patients, 0)["average_precision"]
	p := populationOf(k, trialNoises[1], false, records)
	m := p.scoreOf(records, p.countsOf(random.Perm(records)), p.noise(random), func(*wire.Row) {}).Metrics
	if max(*m.AveragePrecision+0.01, m.Enclosures["average_precision"][1]) < unbinned || m.Enclosures["average_precision"] == (metrics.Interval{0, 1}) {
		t.Errorf("the average precision is %.4f, with the enclosure %v, and without bins %.4f", *m.AveragePrecision, m.Enclosures["average_precision"], unbinned)
	}
}
