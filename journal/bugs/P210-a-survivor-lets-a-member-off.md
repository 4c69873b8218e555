# P210: a survivor of the lost history let a member off its note of a true restore

**Status:** fixed in pass 3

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
