# F49: no recovery can start from a folder that ends at a removal

**Status:** fixed

**Found by:** an independent test of the operator's tools.

## How it showed
Twelve members became four, and all were killed at the handover's block. The others never took the state of the one folder that survived.

## Cause
Its last certificate was of the twelve. That was refused for having more signatures than there now were members, and its signers were mostly those who had left.

## Fix
Any number up to the largest roster is read. While members are leaving, the certificate that is stored prefers the signatures of those who stay.
If no f+1 of the new roster can have signed, as after a very large growth, the backup is not called sound ([O1](O1-a-backup-with-no-certificate.md)), and says to copy it to more than f members.

## Tests
`backup.TestABackupThatEndsAtARemovalIsSound`.
