package receipt

import (
	"errors"
	"fmt"

	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// noise checks the score's charge on the privacy budget. Earlier steps checked the noise's bounds and its coin.
func (c *check) noise() (string, error) {
	t, seal, terms := c.Tally, c.Tally.Seal, form.TermsOf(c.spec, c.Tally)
	if err := form.CheckWidth(terms, t.NoiseWidth); err != nil {
		return "", err
	}
	if c.spec.Noise == nil {
		return "", nil
	}
	if seal.Cost != form.SealCost(c.spec, t, len(seal.Cohort)) || seal.Spent < seal.Cost {
		return "", errors.New("the score was not charged what its noise and its cohort cost")
	}
	if seal.Spent > form.OwnBudget(c.spec.Noise) || seal.Cost > form.MostForOneScore(terms.Noise) {
		return "", errors.New("the score has too little noise for the privacy budget")
	}
	var p fmt.Stringer = score.BudgetOf(terms, seal.Spent)
	if row, err := state.RowOf(t); err == nil && t.Step == nil { // the step for the submission has read it
		p = score.PrivacyOf(c.spec, row)
	}
	withdrawn := ""
	if most := c.spec.Noise.Withdrawals; most > 0 {
		withdrawn = fmt.Sprintf(" left out at most %d records as withdrawn, and", most)
	}
	return fmt.Sprintf("each hospital%s added bounded noise, in a direction set by a coin that %d members tossed after the seal: %s", withdrawn, c.key.Threshold(), p), nil
}
