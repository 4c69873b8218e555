# P802: growth passes between two rounds of a closed challenge's job

**Status:** fixed.

**Found by:** a second reading of [P480](P480-an-outgrown-key.md)'s fix.

A job outlasts its challenge's close. While one of its rounds was being decrypted nothing was collecting, so the challenge passed for ended.
Four members could then become ten with no `--expose`, and the remaining rounds were reported under a key that three founders can use.

## Fix
A tally that is being decrypted keeps its challenge running.

## Tests
`ledger.TestGrowthWaitsForAJobBetweenItsRounds`, which was seen to fail.
