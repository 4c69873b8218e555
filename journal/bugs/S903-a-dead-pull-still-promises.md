# S903: a team was told to wait for a model whose only holder had failed

**Status:** fixed

**Found by:** the outside check's `broken-transfers`, with seed 9004.

## How it showed
A member was cut off 7 s after a model of 12 MB was submitted. That was saved after 45 s, where others took 13, so promise 7 broke.

## Cause
Members answer "still fetching" while their pull has had 128 KiB a second since it began. After 4 MB that stays true for 30 s, though no byte comes.
And a team gave a paused member all its time for passing the model on, since its links are pinged only after 30 s.

## Fix
That rate must also have held in the last 3 s. The team greets its member each second meanwhile.

With seven members on 50 Mbit/s, and the holder failing halfway through passing 12 MB on, single runs took:

| s until saved | cut off | paused | killed |
| --- | --- | --- | --- |
| before | 60 | 42 | 43 |
| with the first fix | 27 | 42 | 27 |
| with both | 29 | 26 | 27 |

That is still near the check's 30 s. Six of them are the team's wait for a member that already has its bytes.

## Tests
`tallies.TestATeamIsAskedForItsModelSoonAfterItsOnlyHolderFails` and `link.TestAMemberHasTimeToPassAModelOnOnlyWhileItAnswers`.

The rule on rates, and the first of these tests, went with [M2](M2-one-liar-keeps-a-model-unsaved.md).
