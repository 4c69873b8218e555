# P90: after any restore, one liar could have hospitals retire later challenges

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of P60.

## How it showed
An attack on [P60](P60-lost-folder-in-a-fork.md) found it. Long after a restore that lost nothing, a hospital lost its folder. One member named a far greater height and every challenge, and the hospital retired one that had been admitted since. Its saved submissions could then wait for ever.

## Cause
The hospital took the first f+1 answers that agreed that there had been a restore, and then believed the height and the names of each.

## Fix
It takes the height that f+1 answers reach and the names that f+1 give, as members do. That needs 2f+1 answers, unless f+1 know of no restore. Unless a quorum knows of none, it waits up to 2 s for the other members, since a liar answers fast.

## Tests
`e2e.TestWhatAHospitalRetiresAfterARestoreThatLostNothing`, in which two of four tries were seen to fail without the fix, and `link.TestALiarNeitherWidensNorNarrowsARestore`.

## Cost
After a restore, a hospital with no memory starts only once 2f+1 members answer it, and can take 2 s longer.

## What was tried and failed
Nothing.

## Attempts to break the fix
On real nodes, three of four members lost their disks and only two came back. With that bare quorum, a wiped hospital and a new one got their answer. But f+1 members could rule a restore out, which is [P100](P100-too-few-rule-out-a-restore.md).
