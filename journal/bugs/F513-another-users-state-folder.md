# F513: `ReadTrust` failed on another user's state folder

**Status:** fixed

**Found by:** an independent test of the fix of F463, which brought it.

## How it showed
The command line, run as root, made the folder with mode 700. Another user's Go program with the same `TALLYBOARD_STATE` then failed in `ReadTrust`, and called a file safe to delete that did not exist.

## Cause
Only a missing file was excused, and in a closed folder the error is another.

## Fix
A folder that this user cannot enter counts as one that cannot be made. A kept file that is there and cannot be read still fails, since it may hold a handover.

## Cost
Such a program starts from its trust file each time, as with any folder that it cannot write. So does one whose own folder is later closed to it.

## Tests
`client.TestAStateFolderThatIsClosedToThisUserCountsAsNone` was seen to fail without the fix.
