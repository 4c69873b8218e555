# X194: the cure for a damaged database lost the ledger of a consortium of one

**Status:** fixed in pass 4

**Found by:** an independent attempt to break the fix of X191, on real nodes.

## How it showed
The only member was told to delete its ledger, and fetch it from the others. That began the ledger anew, without its published score.

## Cause
The advice took it for granted that another member has the ledger.

## Fix
It now says to keep the folder, and go back to a backup, if none has. A start on an empty folder is still [P142](P142-a-quorum-on-empty-folders.md).

## Tests
`statedb.TestADatabaseWithoutItsMarkerIsDamaged` checks the words, and no more.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
An independent attempt on real nodes damaged the only member's database, and saw the new words. Going back to a copy of its folder brought back the published submission.
