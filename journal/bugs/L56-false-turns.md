# L56: the lone source of a snapshot could lie about whose turn it is to propose

**Status:** fixed in pass 1

**Found by:** a hostile reading of the fix of L5.

## How it showed

A hostile reading of the fix for [L5](L5-restore-forks.md) found it. A member takes one peer's snapshot if no f+1 give one, as when its other links are down for 15 s.
It took that peer's word on the turns, and would keep them through every restart. It would then check each proposal against the wrong key, and so count as one more fault.

## Cause

No block and no checkpoint records the turns.

## Fix

The roster in the ledger's state has the height of each replacement. Once a snapshot is restored, and before it is used, the turns are worked out from
those heights and compared with the ones that came with it. A source that gave others is passed over.

## Tests

`TestOneMemberCannotGiveFalseTurnsAfterAReplacement`, which was marked, and the case "other turns" in `TestOneMemberCannotGiveAFalseStateOfConsensus` were seen to fail without the fix.
Both show what is accepted. The wait that follows was read, and not run. `TestTheTurnsFollowFromTheHeightsOfTheReplacements` is new, and compares the shortcut with CometBFT's own steps.

Tests that changed: the first two now call both checks, since the turns have moved to a second one. Their cases are the same.

Tests that changed: `passTurn` changed nothing when one member's priority was the other's plus one, and a test then failed by chance. It now always changes them.

## Cost

One more field in the roster, so the state after a replacement has another root. False turns show only once the whole snapshot has been fetched.

## What was tried and failed

A first fix checked the turns only until the first replacement. To refuse a lone source after one would bring L5 back.

## Attempts to break the fix
With the restore's call of the check taken out, neither test of this bug would fail, since both call the check themselves. `TestALoneSourceThatGivesFalseTurnsIsPassedOver` now has a real member restore from such a liar, and was seen to fail without that call.
The two changed tests keep every case. A reading of how CometBFT loads the voters of a past height found no honest state that the check refuses.

A later change to `passTurn` was checked by someone else. Where the first priority was the second plus one, the old lie was the true state, which the check rightly took. The new one differs from the truth in every case,
and is the old one in all others. No assertion changed, and `TestOneMemberCannotGiveFalseTurnsAfterAReplacement` passed six runs of six.
