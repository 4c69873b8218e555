# P800: after a fork, records that served from a lost disk can be enrolled again

**Status:** fixed.

**Found by:** a second reading of [S310](S310-nothing-served-and-retired.md)'s fix.

A hospital reported on a challenge, lost its disk, and did not serve that challenge from the new one. A fork then forgot its seat.
The new folder had noted only the challenge's name. So it retired that, but enrolled the same records in another challenge, with a fresh budget.

## Fix
Before a folder is stamped, it also notes each set with a report on the ledger as served, with its commitment and terms. A new set is then checked against those too.

## Tests
`e2e.TestRecordsThatServedFromALostDiskAreNotEnrolledAgainAfterAFork`, which was seen to fail.
