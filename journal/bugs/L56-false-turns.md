# L56: the lone source of a snapshot could lie about whose turn it is to propose

**Status:** open. Once a member has been replaced, a liar that alone gives a snapshot to a member that is far behind can make it reject honest proposals until its data folder is emptied, and a ledger that needs that member then waits.

## How it showed

A hostile reading of the fix for [L5](L5-restore-forks.md) found it. A member takes one peer's snapshot if no f+1 give one, as when its other links are down for 15 s.
It took that peer's word on the turns, and would keep them through every restart. It would then check each proposal against the wrong key, and so count as one more fault.

## Cause

No block and no checkpoint records the turns.

## Fix

Until the first replacement the turns follow from the height, and are now checked. After it they depend on the height of every replacement, which no handover names.

## Tests

The new case "other turns" in `TestOneMemberCannotGiveAFalseStateOfConsensus` failed without the fix. `TestOneMemberCannotGiveFalseTurnsAfterAReplacement` is marked.
Both show what is accepted. The wait that follows was read, and not run.

## Cost

None.

## What was tried and failed

Nothing. What is left to try: keep the height of each handover in the ledger's state, and work the turns out from those once the snapshot is restored.
To refuse a lone source after a replacement would bring L5 back.
