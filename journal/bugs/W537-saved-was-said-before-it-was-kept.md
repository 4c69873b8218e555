# W537: a command that was hung up on forgot what it had called saved

**Status:** fixed in pass 4

**Found by:** an independent test of the clients and the readers of files, on real nodes.

## How it showed
`submit --wait` said "saved as submission 1", and got SIGHUP. All members then went back to a backup, and another team submitted.
`status 1` showed the other team's submission, and no fork. With SIGTERM in its place, the fork was noticed.

## Cause
What a command had seen of the ledger was written only at its end, which can be hours later. A failure of that write was dropped.

## Fix
It is also written before a result is printed, and before each note that a submission or a job is saved, or has reached a new stage or round. A write that fails gives one warning.

## Tests
`internal/cli/testdata/final.txtar` kills such a command, and `cli.TestWhatWasSeenIsKeptBeforeAResultOrElseThereIsAWarning` has the order and the warning. Both were seen to fail without the fix.
The first case was run again, and both signals gave `fork`.

## Cost
One small synced write before each such line, if the ledger has moved. Its time was not measured.

## What was tried and failed
Nothing.

## Attempts to break the fix
An independent attempt on real nodes killed `submit --wait` and `status --wait` at their first note, and then took every node back to a backup. The next command gave `fork` both times, as it did after SIGHUP and SIGTERM.
A state folder that could not be written gave one warning.
