# F463: the Go package forgot a change of members between runs

**Status:** fixed

**Found by:** reading the Go package beside the command line.

## How it showed
Each run began from the trust file, and so took the former members' word about the present again, though an earlier run had seen them hand over.

## Cause
Only the command line kept handovers and heights on disk.

## Fix
That code is now in package client. A `Team` keeps both after each call, in the same folder, and `ReadTrust` and `NewTeam` start from them.

## Cost
A Go program writes two small files in `TALLYBOARD_STATE` or `~/.local/state/tallyboard`. Where it cannot, it works as before, and has no way to warn.

## Tests
`tallyboard.TestTheNextRunTakesNoWordFromMembersWhoHaveHandedOver` was seen to fail without the fix.
