# S1220: patches that no score had used left a panel without a cohort

**Status:** fixed

**Found by:** the outside check's *a-loss-in-every-cell*, with seed 528108.

## How it showed
Fifteen hospitals were in three cells. Five were revoked within two seconds, at least one from each cell. The challenge then took no submissions, though a sum over the other ten would have exposed nobody.

## Cause
Since [S804](S804-a-hospital-gone-from-every-cell.md), a revocation that leaves no cohort has its patch searched for at once. A new patch must be safe beside every old one, even those that no sum had ever lacked.

## Fix
Under rules 3 a panel counts the patches that it has made since its last seal. If a search leaves no cohort, it is repeated without those, and they are forgotten if that gives one. A recovery takes them all as used, since lost blocks may have had a seal. Panels that share their records forget none, since another may depend on it.

Since [F500](F500-a-last-resort-leaves-healthy-hospitals-out.md), the search is repeated even if it leaves a cohort.

## Cost
Such a block has two searches.

## Tests
`ledger.TestPatchesThatNoScoreHasUsedStandInNoCohortsWay`.
