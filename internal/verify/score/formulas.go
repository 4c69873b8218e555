package score

import (
	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// formulas are one version of the figures, applied to the tables of a score or of a subgroup. [metrics.Tables] describes each method.
type formulas interface {
	Overall() metrics.Metrics
	Baseline(name string) *float64
	Leeway(most []uint64) (each []map[string]float64, overall map[string]float64)
	Merit(name string) metrics.Merit
}

// applyFormulas scores some of a row's counts by the version of the figures that the row names.
func applyFormulas(row *wire.Row, counts []metrics.Counts) (metrics.Tables, formulas, error) {
	for i := range counts {
		counts[i].Method = metrics.MethodOf(row.Figures)
	}
	if row.Figures > 1 {
		tables, err := metrics.Score(counts...)
		return tables, tables, err
	}
	first, err := metrics.ScoreByVersion1(counts...)
	if err != nil {
		return nil, nil, err
	}
	tables := make(metrics.Tables, len(counts))
	for i := range tables {
		tables[i] = first.Table(i)
		tables[i].Counts = counts[i]
	}
	return tables, first, nil
}
