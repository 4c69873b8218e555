package receipt

import (
	"fmt"

	"github.com/tallyboard/tallyboard/internal/ledger/form"
)

// ShortNotProved is what a short receipt adds to [NotProved].
const ShortNotProved = "This is a short receipt. It proves the decryption, and takes the members' word for the hospitals' proofs, their sum and the making of the key. The full receipt proves those too."

// quotedKey is the step for the key in a short receipt, which leaves out the record of its generation.
func (c *check) quotedKey() (string, error) {
	return fmt.Sprintf("the key is the one that a quorum has on the ledger, and %s. A short receipt does not hold the record of its generation",
		c.whoCanDecrypt()), c.checkRoster()
}

// quotedSum takes the sum as it is given. Each share names it, so the next step finds t signatures on it.
func (c *check) quotedSum() (_ string, err error) {
	c.shareSet = c.stream.next(sharesPart).GetShares()
	if err := c.stream.end(); err != nil {
		return "", err
	}
	c.sum, err = c.key.QuotedSum(form.SumContext(c.trust.ID, c.Tally), c.shareSet.GetSum(), c.Tally.Result.Coin)
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("a quorum of members vouched for the proofs of each of the %d hospitals, and each member whose share is below signed their sum. A short receipt does not hold the reports, so neither was checked here",
		len(c.Tally.Seal.Cohort)), nil
}
