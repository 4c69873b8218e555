# X42: a member whose state had diverged stayed up, and blamed the others

**Status:** fixed in pass 2

**Found by:** a run of `make test-planted`.

## How it showed
`make test-planted` failed on the bug that gives one member another state, as bad memory could. That member used to crash. It now stayed at that block and answered nobody,
and logged some thirty times a second that its peers sent false blocks. Only a gap of 128 blocks would have made it start again.

## Cause
Since [L1](L1-wild-time.md), a block that is not valid no longer reaches consensus. To such a member, every later block is one.

## Fix
If a quorum has decided a block that follows this member's last, and it names another state, the member stops and names the cure for a damaged database. Fewer than a quorum cannot bring that about.

## Tests
`consensus.TestAMemberWhoseStateIsNotTheLedgersStopsAndNamesTheCure` was seen to fail without the fix. The planted bug is caught under its own promise again, on real nodes.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading only, for a way in which a peer could stop a sound member. The quorum's signatures are checked first, for the next height and this member's own roster, and they bind the block's bytes. A block of another fork follows another block, and stops nobody.

A second reading found no way for a liar to stop a sound member by this: the votes are checked against the member's own voters, and the block against those votes, before the states are compared.
