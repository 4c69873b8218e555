# R200: an entry that was ordered while it was being offered could stop a member

**Status:** fixed in pass 3

**Found by:** a hostile reading of the fix of R161.

## How it showed
A hostile reading of [R161](R161-junk-keeps-honest-entries-out.md) found it, though it is older than that fix. A test offered a consensus node an entry, and at the same moment told it that a block held that entry.
In each of five runs CometBFT panicked within some 200 tries, with "notified txs available but mempool is empty!". By reading, that ends the member if the entry is one that it sends or repeats itself.
It was not seen on real members: four were each sent some 270 entries at moments near their blocks, in 90 s.

## Cause
CometBFT adds an entry, hashes it for a line of its log, and then insists that its mempool is not empty. It holds a lock meanwhile, which its own removals take too. The member's removal of a block's entries did not.

## Fix
That removal takes the lock. This is now on the list of what the package assumes about CometBFT.

## Tests
`consensus.TestAnEntryThatIsOrderedWhileItIsOfferedStopsNoMember` failed five times of five without the fix, and passed five times with it. It needs two cores to fail.

## Cost
A decided block waits for the offers that are under way, as it already did when it was committed. That was not timed.

## What was tried and failed
Nothing.

## Attempts to break the fix
By its author's reading, nothing that holds the lock waits for consensus, and CometBFT does not hold it when it has a block run. Twelve real members with the fix went through the burst and the attack that R161's file describes.

A second reading looked for a deadlock, and found none. An offer holds the mempool's lock while it calls the application, but each of CometBFT's connections to that has a lock of its own,
and the removal holds none that an offer needs. Every other call of the member that changes the mempool takes the lock itself.

In pass 4 the test passed ten times more. A third reading found that the one lock which an offer takes in the application is not held during the removal.
