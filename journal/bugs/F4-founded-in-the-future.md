# F4: one wrong clock at the founding put the ledger's time ahead

**Status:** fixed

**Found by:** an independent test of clocks, on real nodes.

## How it showed
`consortium create` ran on a machine that was a day fast. Submissions were dated tomorrow, and a close in six hours had passed.

## Cause
That machine's time is the first block's, and nobody held it against another clock.

## Fix
A member does not found a consortium whose trust file is dated over a minute ahead of its own clock. A quorum must found it.

## Cost
A founder whose clock is slow must set it, or wait.

## Tests
`member.TestNoConsortiumIsFoundedInTheFuture`.
