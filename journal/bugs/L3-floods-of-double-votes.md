# L3: many double votes deadlocked or stalled every honest member

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed

A hundred pieces of evidence deadlocked each member that held them, which then could not stop either. 600,000 conflicting votes held up the ledger for minutes.

## Cause

CometBFT's pool of evidence has no bound, is listed in quadratic time, and deletes from its store while it iterates.

## Fix

A member keeps one pair of votes for each liar, in place of that pool, whose store now keeps nothing. A member whose parts have not stopped after a
minute exits, so that its supervisor can start it again.

## Tests

`TestOneMembersManyDoubleVotesDoNotStopTheOthers` and the new `TestOnlyWhatConsensusTakesInIsLogged` failed without the fix.
`TestAFloodOfDoubleVotesDoesNotHoldUpTheLedger` passed without it, since the gossip of evidence had been removed, but one entry took 21 s. It now takes 0.2 s.
`TestAMemberThatCannotStopExits` tests the wait alone, and not a real member that hangs.

Tests that changed: the first offers entries to every member, and not to one. It had relied on a timer of key generation, now gone, to keep the others making blocks.

## Cost

None.

## What was tried and failed

Nothing.

## Attempts to break the fix

A hostile reading looked for other stores that double votes can fill, and found none. With CometBFT's pool put back, `TestOnlyWhatConsensusTakesInIsLogged` fails.
With a store that keeps evidence put back, `TestOneMembersManyDoubleVotesDoNotStopTheOthers` deadlocks. So each half of the fix has a test that fails without it.
The change to the first test eases nothing.

## A race in its test
`TestOneMembersManyDoubleVotesDoNotStopTheOthers` failed once under the race detector. It added to its list of members while one that had started read that list. It now makes the list first, as its neighbours do, and nothing else changed.
