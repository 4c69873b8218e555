# C3754: one member could make a withdrawal wait two minutes to be saved

**Status:** fixed

**Found by:** an independent test of `65c2e121`, by reading.

## How it showed
It was not run on real nodes. If a hospital's nearest member accepts its entries and drops them, each memo lands after 40 s. The node then passed over the next beat,
so memos came every two minutes, which is as long as `hospital withdraw` waits. The command would say that the withdrawal was not yet saved.

## Fix
The next beat follows from when a memo was begun. Such a member still delays each memo, and so a retirement, by 40 s.

## Tests
`enrolment.TestAMemoThatALiarHasDelayedMissesNoBeat`.
