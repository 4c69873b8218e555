# S903: a team was told to wait for a model whose only holder had failed

**Status:** fixed

**Found by:** the outside check's `broken-transfers`, with seed 9004.

## How it showed
A member was cut off 7 s after a model of 12 MB was submitted. That was saved after 45 s, where others took 13, so promise 7 broke.

## Cause
We infer it from the times. Members answer "still fetching" while their pull has had 128 KiB a second since it began. After 4 MB that stays true for 30 s, though no byte comes.

## Fix
That rate must also have held in the last 3 s.

## Tests
`tallies.TestATeamIsAskedForItsModelSoonAfterItsOnlyHolderFails`.
