# L15: quick replacements of members could leave a saved blob on no disk

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
By reading. A member that held the only copy of a saved model was replaced, and told to stop.

## Cause
A handover waited only for the newcomer's review of its key shares, and not for its copy of the blobs.

## Fix
The newcomer sends `ready` after the last resharing, and only once it has seen every blob that the ledger then names on its own disk, and holds
every block. It trusts no saved progress for that. So no replacement lowers the number of honest copies of what was saved before it. A blob that
is lost everywhere would stop every replacement, so the newcomer's operator can set `join_with_gaps`.

## Tests
`e2e.AHandoverWaitsUntilTheNewcomerHoldsEveryBlob`, seen to fail with the wait taken out, and `e2e.ABlobThatIsLostForGoodNeedNotStopAHandover`.
`replacement.txt` refuses the word too early, for another ceremony, from another member and twice.

## Cost
A replacement takes as long as copying the whole record. The old roster goes on scoring meanwhile. Not measured at full size.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading considered chains of replacements, a change that is overruled while its newcomer copies, and tallies that gain reports meanwhile. It found no way to lose a blob
within the fault bound. The word `ready` does not cover what is saved while the newcomer copies. That is on a quorum's disks, of which one leaves, and the next newcomer waits for it.
A consortium of one member has no other disk. Four runs that replaced it while a team submitted lost nothing, but none had a slow link.

The newcomer could never have fetched a long run of empty blocks, and so never have been ready: see [L7](L7-null-detail.md).
