# S1220: patches that no score has used leave a panel without a cohort

**Status:** open. Nothing is wrong, lost or leaked, and teams are told why their submissions are refused.

**Found by:** the outside check's *a-loss-in-every-cell*, with seed 528108.

## How it showed
Fifteen hospitals were in three cells. Five were revoked within two seconds, at least one from each cell. The challenge then took no submissions until five new hospitals should enrol,
though a sum over the other ten would have exposed nobody.

## Cause
Since [S804](S804-a-hospital-gone-from-every-cell.md), a revocation that leaves no cohort has its patch searched for at once. The third made a patch of seats 0, 1, 5, 8 and 11, and the fourth one of 2, 5, 6, 8, 11 and 13.
A new patch must be safe beside every old one, and the search after the fifth found none. But nothing was sealed in between, so no sum had ever lacked either patch.

## Options
None was built, since each changes the rule against subtraction.

| option | what it costs |
| --- | --- |
| Forget a patch that no seal has used | The history must note which were used, also for panels that share it, and through a recovery that gives seals up |
| Search only once revocations have paused | It does nothing for revocations that are days apart |

## Tests
`ledger.TestPatchesThatNoScoreHasUsedStandInNoCohortsWay` is marked. Nobody else has read this.
