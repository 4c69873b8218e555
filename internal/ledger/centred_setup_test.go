package ledger_test

import (
	"fmt"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// centredSpec has a sealed final in an hour, with a centred round, for up to twenty teams.
func centredSpec(c *lt.Consortium, name string) *wire.ChallengeSpec {
	spec := c.NoisySpec(name, 20, 0)
	spec.ClosesMs, spec.FinalPatienceMs, spec.SealedFinal, spec.NoBoard, spec.CentredRound = c.At.TimeMs+3_600_000, spec.StallMs, true, true, true
	spec.Inference, spec.Scales, spec.MaxProofCost = wire.Inference_INFERENCE_PROVABLE, []*wire.Scale{{High: 100}}, 2_000_000
	spec.RankBy, spec.Targets[0].Loss, spec.Noise.Withdrawals = "brier", &wire.Loss{Rule: wire.Loss_RULE_BRIER, Steps: 10_000, Parts: 9}, form.MaxCentredWithdrawals
	return spec
}

// beginFinal launches a challenge and closes it, with so many entries that are proved, then that are not, and then that are proved and have no bins.
// It returns the finalists.
func beginFinal(c *lt.Consortium, spec *wire.ChallengeSpec, records []uint64, proved, unproved, waived int) []uint64 {
	var teams []string
	for i := range proved + unproved + waived {
		teams = append(teams, fmt.Sprint("team-", i))
	}
	c.Launch(spec, records, teams...)
	for i, team := range teams {
		bins := &wire.Bins{Edges: []float32{0.5}, Risks: []float32{0.2, 0.8}}
		if i >= len(teams)-waived {
			bins = binning.Waived()
		}
		offer := &wire.OfferRef{Submission: c.SubmissionWith(bins, team, spec.Name, "model", ledger.Day(c.At.TimeMs))}
		if i < proved || i >= proved+unproved {
			offer.Proof = &wire.ProofDue{IntegerModel: wire.Hash(nil), Cost: 5000, MostRecords: 1 << 20, Version: 2}
		}
		c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Offers: []*wire.OfferRef{offer}, ClockMs: c.At.TimeMs})...)
	}
	c.BlockAt(spec.ClosesMs, 0)
	return lt.Must(c.View().Final(spec.Name)).Tallies
}

// roundOf returns the centred round, or nil.
func roundOf(c *lt.Consortium) *state.CentredRound {
	return lt.Must(c.View().CentredRound("sepsis"))
}
