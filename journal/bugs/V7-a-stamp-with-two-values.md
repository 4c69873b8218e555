# V7: without times of birth, half of all backups pass for the original

**Status:** fixed

**Found by:** an independent review of what the code assumes of file systems.

## How it showed
Where `statx` gives no time of birth, the stamp held its inode's number. Forty renewals on ext4 took turns between two numbers, and copying a backup over a file keeps its number.

## Fix
There, each stamp gets an empty twin with a random name, and holds that name and the twin's time of change, which no copy keeps. A stamp with an inode's number counts as a copy.
To count every such folder as a copy would have stopped the ledger after each loss of power, and kept it from being founded.

## Cost
On such a file system, `chown -R`, `chmod -R` and a backup of hard links make the folder count as a copy.

**Upgrade:** if the file `original` in a data folder begins with `inode`, that folder counts as a copy once, so upgrade such members one at a time.

## Tests
`original.TestWithoutTimesOfBirthNoBackupPassesForTheOriginal`. It hides the times of birth from the code; no file system that lacks them was tried.
