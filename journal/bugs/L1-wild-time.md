# L1: one proposal with a wild time crashed every honest member

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed

A block dated at the end of 9999 crashed every honest member, and again at each start. One dated 50 years ahead moved the ledger's time there.
A liar's clock before the year 1 crashed a member that had just started.

## Cause

Each vote was stamped after the proposed block, even if that was invalid and the vote was for another or for none.

## Fix

Only the block that a vote names may move its time, and a vote for no block carries the machine's own time. An invalid block no longer reaches
consensus at all: see [L2](L2-two-encodings.md).

## Tests

`TestAProposalWithAWildTimeStopsNoMember`, `TestOneLiarCannotMoveTheLedgersTime` and `TestALiarsClockCannotMakeAVoteUnsignable` failed without the fix.

Tests that changed: the script of the second needs honest members to beat a timeout of 600 ms, and could wait for ever if they did not. It now
notices that, makes the same checks, and attacks a new consortium, up to twelve times. It fails if no attack came in time. It posts its first entry at one member, since a client now needs a quorum before it posts. Its checks and limits are as they were.

## Cost

None.

## What was tried and failed

Nothing.

## Attempts to break the fix

A hostile reading tried a liar's vote whose time overflows the sorting of the median, a liar's clock far ahead, and votes that were withheld. It found nothing.
With the fix taken out, `TestOneLiarCannotMoveTheLedgersTime` failed at its first try in both cases. But it had been eased: it passed if all four tries came
too late, and so had tested nothing. It now fails then.
