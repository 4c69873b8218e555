# C3761: one member could still make a withdrawal outwait its command

**Status:** fixed.

**Found by:** an independent test of the fix of [C3754](C3754-a-dropped-memo-missed-a-beat.md). It was not run on real nodes.

## How it showed
New work brings a memo 31 s after a beat, so the next beat is passed over. If the nearest member drops the first two tries of the memo after that, a withdrawal is saved after 129 s. `hospital withdraw` waited 120 s, and then said that it was not yet saved. It was in force all the while.

## Cause
That wait allowed for a beat that is passed over, or for the dropped tries, and not for both.

## Fix
The command waits 150 s.

## Tests
`enrolment.TestAWithdrawalOutwaitsASkippedBeatAndADelayedMemo`.
