# P662: a member refuses a sealed report, on the doubt of an earlier check

**Status:** fixed. It cost time, and gave no wrong result.

**Found by:** reading how a seal ends a check that waits.

## How it showed
Good reports shared a remainder with a false one, and were queued to be checked again. If the seal came meanwhile, only their row proofs were checked, but the first remainder was still attached to them.
So the member refused them, dropped its running sum, and had to fetch them before it could give its share. One lying hospital could so slow a member that was behind already.

## Fix
Each check begins with no remainder.

## Tests
`tallies.TestAReportInDoubtIsKeptIfASealNamesItMeanwhile`.
