# W244: an honest tree behind a PCA can be refused a proof on tight scales

**Status:** open. One deep tree behind a PCA can be refused a proof on tight scales, if a feature is large beside its spread, as a year is.

## How it showed
In the comparison of [W243](W243-curves-on-thousands-of-features.md), a decision tree behind a one-hot encoder, a scaler and a PCA was refused on the tight scales of one table, by the check of [W220](W220-many-comparisons-in-doubt.md).
It had given every record the same class as its file. It is proved on wider scales, and the forests and boosted trees behind a PCA all kept their verdicts.

## Cause
A sum's rounding is bounded by the size of its terms before a scaler's centre is taken off. So a year puts a wide doubt around each threshold, and one tree has the whole spread as its swing.

## Fix
None. W220's fix stays, since a refusal costs no quota and gives no wrong answer.

## Tests
`quantize.TestATreeOnASumWithAYearInItIsProved`, which is marked as expected to fail. It passes without W220's fix.

## Cost
None.

## What was tried and failed
Nothing yet. A closer bound on what a scaler gives would lower the drift of nearly every model, and would need a search for two-faced files of its own.

## Attempts to break the fix
There is no fix.
