# L140: a survivor said that it lacked a block which it held or had decided, and the ledger forked

**Status:** fixed in pass 2

**Found by:** an independent attempt to break the fix of L130.

## How it showed
In an attack on the fix of [L130](L130-a-lock-on-a-lost-block.md), on real nodes of four, with nobody lying. Three vote for a block and lose their disks. The fourth casts both of its votes without the block, and gets it only then.
The three, restored, gave up their locks on its word. Where it had decided that block, and was then out of reach, they decided another.

## Cause
A member's answer was what it had held when it was last asked for a vote. It kept that answer after a block had come, and even after it had decided the height.

## Fix
The answer also has the blocks that consensus holds at that moment, and there is none for a height that the member has decided (`Node.Held`).

## Tests
`consensus.TestASurvivorThatGotABlockAfterItsVotesDoesNotSayThatItLacksIt` was seen to fail without the fix. In both cases all three locks ended, and in "it has decided the block" a second block was decided in round 8.

## Cost
`GetLastVotes` reads the state of consensus, and so can wait for one of its steps. It does not once the block is stored, which comes before the block runs.

## What was tried and failed
Nothing.

## Attempts to break the fix
Only by its author so far, by reading. A block that has only been proposed keeps a lock until its round ends, and no longer. A block can still come after the answer, which is [L142](L142-a-lost-block-that-comes-back.md).

A hostile reading found no deadlock: `Node.Held` holds no lock of its own while it waits for consensus, and nothing that consensus waits for asks it. A block's hash is read under that block's lock.
In the random trials of [L143](L143-late-precommits-for-a-lost-block.md), locked members asked for it ten times a second, and `-race` reported nothing.
