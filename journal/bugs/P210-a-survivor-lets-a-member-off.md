# P210: a survivor of the lost history let a member off its note of a true restore

**Status:** fixed in pass 3

**Found by:** a hostile reading of restores on the ledger.

## How it showed
A hostile reading of [restores on the ledger](../2027-01-05-restores.md) found it, and stand-ins for the peers bore it out, with no liar. Of four members, two are on backups, and fork the ledger with a third, which ran on while it was cut off.
One of the two posts its note, and the other dies before it does. The fourth then comes on its own folder, with the lost history. The first dropped its note, stamped its folder, and told hospitals that there had been no restore.
By reading, the fourth then starts on an empty folder among two originals, and makes no note. A quorum denies the restore, and a hospital with no memory spends its budget again. That breaks D13.

## Cause
A note that the ledger holds is settled once enough folders are original. The survivor's folder is original, and was taken for a sign that nothing was lost.

## Fix
For that count, a member passes over a peer whose newest block it does not hold itself. So it stays a copy, and the survivor makes the second note once it starts on an empty folder.

## Tests
`recovery.TestASurvivorOfTheLostHistoryLetsNoMemberOff`. Three of its cases were seen to fail without the fix. The fourth requires that a peer of this history still counts.

## Cost
A survivor counts as absent for this, until it has left the lost history.

## What was tried and failed
To go by the peer's height alone was worked through. The lost history can be longer than the new one, shorter, or just as long.

## Attempts to break the fix
On real nodes, a member was replaced while notes were unsettled, and the newcomer was still let off its own.

Another reading found no way to make a restore up with it. A peer is passed over only when a note is to be settled, and not when one is made, and within f faults no honest member has one.
A member first reaches the newest block that its peers prove, so a faster peer counts. One that stores a block in the middle of its answer is passed over until the next second.
These ran on real nodes, while three callers posted entries without a pause, and are not kept:

| run | what was seen |
| --- | --- |
| Of seven, one is dead, and three others lose their disks in turn. Twice. | No note, and no restore. |
| Then five start on copies, with two dead. | All had settled within 7 s of the first answer, on one record. |
| Of four, one loses its disk beside a liar that says it is on a copy, or claims a huge height, or shows a false block. | No note, and no restore. |
| The same with a third member paused at that start, which is more than f, so that the member is alone with a note. | It was let off within 1.5 s of that member's return, and no restore was recorded. |
| Both again past height 1,700, with the blocks before 1,250 pruned, and so from a snapshot. | The same. |

A reading in pass 4 found nothing. A folder that holds its newest block always shows it, and a liar that shows none gains only what it could by showing the true one. The test passed, and no new case was run.
