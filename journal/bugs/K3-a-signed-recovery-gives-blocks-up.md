# K3: a recovery that operators sign can give up saved work, and a false `--nothing-lost` can have a tally sealed twice

**Status:** a [limit of the design](../../docs/limits.md), with no marked test. Keep each member's witness on another disk, and give `--nothing-lost` only if you know it.

**Found by:** a review of the promises against the code.

## How it showed
A score was published over six hospitals, and every member went back to a backup from before its seal. With `--nothing-lost`, a hospital that had been away meanwhile did not retire the challenge, and so would report for a second sum.

## What is fixed
The flag is refused if any attendee's witness recalls a later block ([F360](F360-nothing-lost-against-a-witness.md)), or any attendee has been shown one.

## What no program can fix
Blocks that no disk in reach holds cannot be kept. The only other course is never to go on, which operators have by not signing.
If every witness in reach has gone back too, and no party that saw the blocks runs, then every running program has the very bytes that it would have after a move that lost nothing. There the saved submission must be scored.
A witness also cannot tell whether the last block that it voted on was decided.

## Tests
`e2e.TestWitnessesRefuseAFalseWordThatNothingWasLost`, seen to fail. `e2e.TestAFalseWordThatNothingWasLostSumsNothingTwice` is marked.
