# A hostile reading of the privacy promise

The promise is that all scores on a set of records are together (ε, δ)-private for each record. Noise, rescoring, overruns, setting aside and finals were built side by side,
so the reading followed each way in which a sum comes to be decrypted, and asked who pays for it.

## An overrun skipped the budget

A cohort is chosen in one of two ways: by the usual rule, or without the whole cell of each hospital that has claimed an overrun. Only the first asked whether the budget could pay.
The second is the one that an attacker controls, since nobody can check a claim, and it gives the smallest cohorts, which have the least noise.

On 20 hospitals in cells of 12 and 8, one hospital claimed an overrun on 19 scores. All were sealed on the 8, and a budget of 21,000,000 ended with **38,320,973 spent**.
Each cost 1,951,531, where one score may cost 1,312,500. What is unreserved is an unsigned difference, so from then on it would have read as all but endless.
`audit` checks both limits, but only once the sums are public. The simulation has a tight budget and missed this, because its hospitals never claim an overrun.

A cohort that the budget cannot pay for now counts as no cohort. The other choice was to hold the score until the claimant reports, which would let one liar hold it for ever.
As it is, the cell is split after ten stall times, and the wider cohort is checked like any other. `budget-overrun.txt` has the case.

## New ids hid an overlap

The page for privacy officers said that an id can be any made-up code. Where both sets have ids, the ids alone decide whether they overlap. So a hospital that made up codes for
each export could enrol the same patients in a test set, a final and a training set, and spend three budgets unawares.

Refusing equal features would shut out sets with a few coarse columns, which is why ids decide. So the hospital is now warned when more rows recur than the repeats within each set explain.
In 18 pairs of independent sets, with 2 to 16 million possible rows, that gave no warning, and it found 100 shared patients among 1,000. It misses 20 or fewer.

## Found by reading, and left open

These are in the [threat model](../docs/explanation/threat-model.md#noise), and none was built as an attack.

- A crash of the runtime fails every record of a hospital, so one record could move thousands of counts. Reading the list of allowed operators showed no way to cause one.
- A claim of an overrun is an exact bit about a hospital's features.
- Two seals of one tally have the same noise under different coins, which gives half the counts exactly. A coin that followed from the tally's id alone would stop that, but two
  cohorts could still be subtracted, and hospitals would know their signs the second time. It takes a fork.

## What held, by reading

- The first guess was a model that lets one record change its whole batch. Admission tracks the batch axis and refuses that, and a batch that fails is run again record by record.
- A second score and a finalist have ids of their own, so their noise is independent, and each reserves a share and is charged at its seal.
- Only a tally with no seal can be set aside, and a member shares only a sealed one.
- No amendment touches the noise. A hospital's limit compares the budget itself, so a large δ does not get round it.
- Each grouping is charged as one more table. Latecomers only widen a cohort.
