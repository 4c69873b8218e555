# Z5: one hospital can set a subgroup's Dice

**Status:** fixed

**Found by:** an independent test of the proofs and their bounds.

**Upgrade:** From the switch to version 3, reports prove that their totals, errors and losses suit each subgroup's records. Earlier scores have an erratum on each subgroup's figures of a mask.

## How it showed
A hospital reported a total Dice of 70 for its 20 children. The children's published Dice was 0.90 for a true 0.25, and `verify` and `audit` passed.

## Cause
The row proof bounded each subgroup's total by all of the hospital's records. The same gap was in every table that has no row for each truth: a number's errors could be any on its scale whatever the truths,
the two digits of a loss could pass its steps or its class's weight, and a pair's totals and gaps were as free.

## Fix
Reports of format 3 prove [inequalities](../../docs/reference/protocol/reports.md#slack) between each such table and the records of its own part, with a ciphertext for the slack in each. They lie just before the noise, so no proof of inference changes.
The row proof's limit on ciphertexts was tripled, so that a challenge which was admitted at the old limit can still report.

A pair's total of squares is held only between straight lines, and can be short by a sixteenth of its range. Nothing but a proof of inference ties one table's predictions to another's. Adjustments for withdrawals are bounded, but need not be of real records.
On real nodes the changed hospital can no longer make a proof. One that also dropped the new constraints was refused, and went on record.

## Cost
One more ciphertext for each total in each part, 14 for each loss of a region in a pair, and up to two for each value of a number's grid. A challenge with only labels or times has none.

## Tests
`counts.TestExactlyThePossibleTotalsErrorsAndLossesHold` lists every report that holds, for masks, numbers and losses, with and without noise, subgroups and a second model. Without the slack, up to 15 times as many held as are possible.
Also `counts.TestASubgroupsImpossibleTotalHasNoProof`, `counts.TestNoModelMakesATrueReportFail` and `counts.TestSlackFitsInTheProofOfTheLargestReports`.
