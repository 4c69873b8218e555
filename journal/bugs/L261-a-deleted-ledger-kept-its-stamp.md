# L261: a folder whose ledger was deleted passed for one with its memory

**Status:** fixed in pass 4

**Found by:** an independent test of the operator's tools, by reading.

## How it showed
The cure for a damaged database is to delete `member-data/ledger`. The folder kept its stamp, so the start skipped the 3 s in which a member that may have forgotten its votes waits for more witnesses.
No double vote or fork was shown on real nodes.

## Cause
The stamp lies beside the ledger, and not in it.

## Fix
A start that finds no ledger takes the stamp away first. It then goes as a start on an empty folder does.

## Tests
`recovery.TestAFolderWhoseLedgerWasDeletedIsNoOriginal`, seen to fail without the fix.

## Cost
Such a start can take 3 s longer, if a peer is away.

## What was tried and failed
Nothing.

## Attempts to break the fix
An independent attempt on real nodes deleted `ledger`, all that is in it, or `ledger/state`. Each start took the stamp away, and after a kill the member came back whole, and nobody noted a fork.
If `ledger/state` is emptied and not deleted, which is not the cure that is named, the start still finds the stamp and leaves it.

An emptied folder now counts as a missing one, and the test has that case.
