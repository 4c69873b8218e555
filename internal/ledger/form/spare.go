package form

import (
	"errors"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger/centred"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A centred round needs every hospital of the cohort again, and one that disliked the first round could leave. So a finalist's reports
// have a second noise for the summed loss, just before their other noise. It is sized for the budget that the centred sums would take,
// and members add it only in the spare: a step that the ledger seals in place of those.
//
// The spare has no reports of its own. Members put its ciphertexts on the ledger with each finalist's plaintext, and the finalist's receipt checks them.

// IsSpare reports whether a tally is that step.
func IsSpare(t *wire.Tally) bool { return t.GetStep().GetKind() == wire.Step_KIND_SPARE }

// SpareWidth returns that of a finalist's spare noise. Over any cohort it costs at most 70/25 of what the finalist's own tally does.
func SpareWidth(spec *wire.ChallengeSpec, finalist *wire.Tally) privacy.Width {
	tables := Layout(spec).CountsPerRecord() * centred.WeighedPercent / centred.FirstPercent
	return WidthOf(spec, finalist).ForSums(1, uint64(spec.Targets[0].Loss.GetSteps()), tables)
}

// Carry adds what a centred round needs of one checked report on a finalist. Call it in the cohort's order.
func (f *Form) Carry(to *wire.Carried, report *wire.Report) error {
	sent, err := f.expected()
	if err != nil {
		return err
	}
	if len(report.Proved) < len(sent.Statement.Bounds)*group.CiphertextSize {
		return errors.New("the report lacks ciphertexts")
	}
	at := func(place int) []byte { return report.Proved[place*group.CiphertextSize:][:group.CiphertextSize] }
	loss, _ := lossOf(f.Spec, f.Tally)
	terms := [][]byte{to.Sum, at(sent.Noised[loss])}
	if sent.Adjustments > 0 {
		terms = append(terms, at(sent.Adjustments+loss))
	}
	to.Outcomes = append(to.Outcomes, wire.Hash(OutcomesOf(f, report)))
	to.SpareNoise = append(to.SpareNoise, slices.Clone(at(len(sent.Statement.Bounds)-len(sent.Noised)-1)))
	to.Sum, err = tally.AddUp(terms...)
	return err
}

// FitsCarried reports whether what a member says that a sealed tally carries has the right shape. That is nil unless the tally carries.
func FitsCarried(t *wire.Tally, c *wire.Carried) bool {
	all := func(parts [][]byte, size int) bool {
		return len(parts) == len(t.Seal.Cohort) && !slices.ContainsFunc(parts, func(part []byte) bool { return len(part) != size })
	}
	return (c != nil) == t.Carries && (c == nil || (len(c.Sum) == group.CiphertextSize && all(c.Outcomes, wire.HashSize) && all(c.SpareNoise, group.CiphertextSize)))
}
