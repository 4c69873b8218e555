# C3752: one member's junk share kept the reserves waiting

**Status:** fixed

**Found by:** an independent test of the reserves.

## How it showed
A starved reserve that had t shares waited five times its patience for the tally to be published, which is 5 to 25 s. One junk share among those was enough, and nobody could decrypt meanwhile.
A reserve also waited out its patience for a member that it knew to be down.

## Cause
It counted shares that it had not checked, and cannot check without the sum.

## Fix
With t shares it waits twice its patience, and no longer. So a liar costs an overloaded score 2 to 10 s, as one that withholds a vouch does. A member that is over eight blocks behind takes no place among the nine.

## Tests
`tallies.TestAReserveCountsOnNoMemberThatHasFallenBehind`. No test times the wait.
