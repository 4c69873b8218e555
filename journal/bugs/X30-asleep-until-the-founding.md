# X30: a member that starts with its clock before the founding sleeps until then

**Status:** fixed in pass 2

**Found by:** the outside check.

## How it showed
The outside check's new *wrong-clocks*, with seed 1, broke B8 and D59. One member started with its clock 90 s behind, and did nothing for 39 s, though the clock was set right meanwhile. Another started two hours
behind, and did nothing until it was killed. With one more member down, the ledger stood still both times. Neither logged why, and the guide says that scores go on, and that no restart is needed.

A machine that boots with a reset clock does this. So does every member, if the trust file was made on a machine whose clock was ahead.

## Cause
CometBFT's `Node.OnStart` sleeps from the machine's time until that of its genesis, which `consensus.Genesis` takes from `founded_ms`. The lab's wrong clocks could not show it, since they do not reach CometBFT.

## Fix
The genesis that the node keeps in memory loses its time just before the node starts. The stored genesis and state keep the true one, for the first block.

## Tests
`consensus.TestAMemberWhoseClockIsBeforeTheFoundingStartsAndVotes` was seen to fail without the fix, and only its mark is gone.

## Cost
If a trust file is dated ahead of every clock, the ledger starts at once with that time, where it used to wait for it.

## What was tried and failed
Nothing.

## Attempts to break the fix
The outside check's *wrong-clocks* then held with seed 1, with a longest stall of 7 s. The rest is only by its author so far, who read each use that CometBFT makes of that document after it has made the node. The sleep is the only one, beside an RPC that is not served.

A second reading of CometBFT's node found the same uses of that document, and that a restart reads the stored one, which has the true time.
