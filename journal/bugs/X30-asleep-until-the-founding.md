# X30: a member that starts with its clock before the founding sleeps until then

**Status:** open. A member that starts while its clock is before the consortium's founding hangs in silence for the whole difference, even once the clock is set, until it is restarted.

## How it showed
The outside check's new *wrong-clocks*, with seed 1, broke B8 and D59. One member started with its clock 90 s behind, and did nothing for 39 s, though the clock was set right meanwhile. Another started two hours
behind, and did nothing until it was killed. With one more member down, the ledger stood still both times. Neither logged why, and the guide says that scores go on, and that no restart is needed.

A machine that boots with a reset clock does this. So does every member, if the trust file was made on a machine whose clock was ahead.

## Cause
CometBFT's `Node.OnStart` sleeps from the machine's time until that of its genesis, which `consensus.Genesis` takes from `founded_ms`. The lab's wrong clocks could not show it, since they do not reach CometBFT.

## Fix
None yet. The genesis that the node keeps needs a time that no clock is before. The stored state can keep the true one, for the first block.

## Tests
`consensus.TestAMemberWhoseClockIsBeforeTheFoundingStartsAndVotes` is marked, and was seen to fail. So does *wrong-clocks*.

## Cost
None yet.

## What was tried and failed
Nothing has been tried.

## Attempts to break the fix
There is no fix.
