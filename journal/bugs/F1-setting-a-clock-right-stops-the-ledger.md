# F1: setting a fast clock right could stop the ledger

**Status:** fixed.

**Found by:** an independent test of wrong clocks and lying members.

## How it showed
With one member of four down, another's clock was set back by an hour while blocks were made. About one time in 70, no block came for the 90 s that it was watched, and every member said that it was ready.

## Cause
CometBFT notes the time of day when it begins to commit, and afterwards sleeps until that time and its pause have passed.

## Fix
Its ticker is wrapped, so that this sleep is never longer than the pause. It costs nothing.

## Tests
`consensus.TestAClockThatIsSetBackLengthensNoPause`, which is of the wrapper alone.
