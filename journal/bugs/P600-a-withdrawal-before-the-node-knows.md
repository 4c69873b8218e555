# P600: queued reports leave after a patient's withdrawal has succeeded

**Status:** fixed.

**Found by:** the outside check, in *patients-in-fragments* with seed 7001.

## How it showed
A hospital had 22 reports queued on a narrow line, and was cut off. `hospital withdraw` succeeded, and the line was mended a tenth of a second later. Eighteen of those scores still counted the patients.
The command only wrote the list, and the node reads that four times a second.

## Fix
The command asks a running node for a recall, with a file in its data folder, and succeeds only once that has emptied its queues. If the node is paused or hangs, the patients stay withdrawn, and the command fails and says so.
A longer sleep would have been a guess, which a busy node outlasts. `report = false` has no command to wait in, so the guide now says that it takes up to a second.

## Tests
`e2e.TestAWithdrawalSucceedsOnlyOnceARunningNodeHasHeededIt` fails without the wait. *patients-in-a-backlog* and *patients-in-fragments* mend the line as soon as the command returns.
