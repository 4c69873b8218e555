# K11: scores give much away at the default budget

**Status:** a [limit of the design](../../docs/limits.md), with no marked test. [The page that each operator accepts](../2027-01-10-one-page-to-accept.md) states it.

**Found by:** a review of the known limits.

## How it showed
At ε = 8, teams together guessed up to 77% of known patients' outcomes. Without noise, one read whole records.

## Cause
That is what the budget allows: Gaussian noise of a cost ρ lets one outcome be guessed with a chance of Φ(√(ρ/2)).

## Fix
None keeps the scores as sharp. A chance of 60% takes ρ = 0.13 in place of about 1, so nearly three times the noise or an eighth of the scores. A hospital can insist on that with `max_epsilon`, and exact counts need its consent.
A lower default would shut every hospital out of the challenges that the template makes, and was not built.

## The attempt
Lower budgets were simulated, as Gaussian noise against the best guess at one outcome, 100,000 times each.

| ρ | guessed right | noise on a count, in each of 200 scores |
| --- | --- | --- |
| 1 | 76% | 10 |
| 0.5 | 69% | 14 |
| 0.13 | 60% | 28 |

Those match the formula, so only wider noise helps. A hospital's default that asked for it would refuse challenges that it joins today.

## Tests
`enrolment.TestTheDefaultBudgetLetsNobodyGuessOutcomesMuchBetterThanChance` works the bound out, and is expected to fail.
