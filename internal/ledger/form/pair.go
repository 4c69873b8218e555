package form

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A pair is two models, submitted as one so that they can be compared on the same records. Its reports have
// a layout of their own, which follows from the terms. It is charged as any other submission is.

// mostPairBins is the most bins that each model has. Its square is as many outcomes as a proof tells apart.
const mostPairBins = 32

// InPair returns the terms as each model of a pair has them: with as many of its bins as a report has room for, and with none for a final.
func InPair(spec *wire.ChallengeSpec) *wire.ChallengeSpec {
	own := proto.CloneOf(spec)
	own.Targets, _ = fitPair(spec)
	return own
}

// PairLayout is [Layout] for a pair.
func PairLayout(spec *wire.ChallengeSpec) counts.Layout {
	_, l := fitPair(spec)
	return l
}

func fitPair(spec *wire.ChallengeSpec) (targets []*wire.Target, l counts.Layout) {
	targets = lists.Map(spec.Targets, proto.CloneOf)
	l = Layout(spec)
	l.Lanes, l.PerRecord = 0, false
	for bins := uint32(mostPairBins); ; bins -= 2 {
		for _, t := range targets {
			t.Bins, t.FinalBins = min(t.Bins, bins), 0
		}
		l.Tables = target.Paired(target.Counted(targets))
		if bins == leastPairBins || l.Validate() == nil {
			return targets, l
		}
	}
}

// leastPairBins is as few as a challenge has by default. In fewer, a difference would say more of the bins than of the models.
const leastPairBins = 8

// CanPair says why a challenge cannot compare two models, if it cannot.
func CanPair(spec *wire.ChallengeSpec) error { return canPairIn(spec, PairLayout(spec)) }

func canPairIn(spec *wire.ChallengeSpec, l counts.Layout) error {
	switch {
	case spec.NoBoard:
		return errors.New("two models cannot be compared in this challenge, since it scores nothing before its final")
	case !slices.ContainsFunc(l.Tables, func(t target.Table) bool { return t.Kind != target.Idle }):
		return errors.New("two models cannot be compared in this challenge, since none of its targets gives each patient a score")
	case l.Validate() != nil:
		return errors.New("two models cannot be compared in this challenge, since it has too many classes, targets or subgroups for one report")
	case spec.Noise != nil && onBoard(spec, l).check(spec) != nil:
		return errors.New("two models cannot be compared in this challenge, since its noise is too wide")
	}
	return nil
}

func layoutOfPair(spec *wire.ChallengeSpec, bins *wire.Bins) (l counts.Layout, err error) {
	l = PairLayout(spec)
	if err := canPairIn(spec, l); err != nil {
		return l, err
	}
	if second := bins.Second; bins.Final != nil || second.GetFinal() != nil || second.GetPair() || second.GetSecond() != nil {
		return l, errors.New("a pair brings bins for each of its two models, and none for the final")
	}
	alone := l.Each()[0].Tables
	l.Binning, err = binning.All(alone, bins)
	if err != nil {
		return l, fmt.Errorf("the first model: %w", err)
	}
	l.Second, err = binning.All(alone, bins.Second)
	if err != nil {
		return l, fmt.Errorf("the second model: %w", err)
	}
	return l, nil
}
