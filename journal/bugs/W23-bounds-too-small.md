# W23: stated bounds were too small

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
- A sample's bound was for one team's 1,200 tries, on a board of 180,000. With no opening time, it assumed a month.
- "Under 0.3% of the records" was 0.42% on 8,001 records.
- A first score said ε = 1.155 at δ = 10⁻⁶, where the true δ was 1.8·10⁻⁶.

## Cause
Any team can send the same model. A stride is rounded up. A few scores' bounded noise is further from Gaussian than a whole budget's.

## Fix
- With noise, the tries are twice all teams' scores. Otherwise they follow from the tally's number, so that the chances of all tallies add up to the stated one. Finals are no exception.
- The default sample is 14,000, which keeps under 0.3% at every size with 360,000 tries.
- `epsilon_spent` counts the first sixteenth of the budget twice. That is checked by exact convolution for a first score, and is not derived.

## Tests
`score.TestTheBoundOfASampleAllowsForEveryTryOnTheBoard` and `TestTheEpsilonSpentByAFirstScoreHoldsAtTheStatedDelta` were seen to fail. The second has three more cases.
`score.TestTheDefaultSampleLetsUnderThreeInAThousandThrough` is new.

Tests that changed: `score.TestAScoreSaysHowMuchOfItIsProved` has the larger bounds.

## Cost
On default terms, hospitals prove and members check 75% more records. That was not timed, and the workloads keep their own sample of 8,000. Bounds are about a quarter larger for the same sample.

## What was tried and failed
Nothing.

## Attempts to break the fix
A separate script composed the exact loss of privacy in 1,430 cases: 1 to 200 scores, one or three tables, 5 or 8 hospitals, ε from 0.5 to 32 and δ from 10⁻⁸ to 10⁻³. At the ε that the same formula gives, δ was at most 0.29 of the stated one.
By reading: the chances of all tallies add up to the stated one, and a tally that begins again with wider noise keeps its coin, and so gives no further try.
