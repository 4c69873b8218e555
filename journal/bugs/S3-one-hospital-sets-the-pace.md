# S3: one slow hospital held all scores to one a minute

**Status:** a [limit of the design](../../docs/limits.md), with no marked test. Most was fixed in pass 1. One hospital that is always just in time adds up to the `stall` to every score, and more in a queue, until the members revoke it.

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
39 of 40 hospitals reported on 40 submissions at once, and the last was sealed after 38 minutes. A hospital that stalled, sent one late report and stalled again made eight scores in a row wait 60 s.

## Cause
Any report reset the stall timer, and any late one ended a stall.

## Fix
While a hospital owes a submission that is five stall times old, and that most others have reported on, a report takes only a quarter of the stall time off its timer. If it also owes over 1,000, it takes nothing off.
A hospital that keeps stalling alone needs 1, 4, 16 and then 64 reports to return, and one report in time clears that (`ledger/renew.go`).

The rule on absence said "however busy that hospital is", and that one report ends any stall. Both yield that far to the requirement "scores publish while at least t members are up".

## Tests
Seen to fail first: `OneHospitalThatDripsItsReportsDoesNotSetThePaceForAll` and `AHospitalThatKeepsStallingDoesNotCostAWholeWaitEachTime`.
Guards: `ABusyHospitalThatKeepsUpThePaceStaysIn`, `AHospitalThatHasStalledOftenIsWaitedForAgain` and `AHospitalThatOwesAThousandStallsAtAnyPace`. None ran on real nodes.

## Cost
An honest hospital that is five minutes behind, and delivers under 5,760 reports a day, is left out, and second scores make that good. So is one that is 1,000 behind.
A hospital that takes 59 s over each report still adds that to each wait, and in a queue about six minutes. No rule can tell it from an honest one that needs the time. A duty has two new fields.

## What was tried and failed
Absence for being far behind, whatever the pace, left an honest hospital out of 88 of 200 scores in a rush. A shrinking stall time could keep one with long runs out for good, so it was not built.
Counting a stall as its block begins let proposers who held a report back count it against the hospital, as `censors.txt` showed. It now counts after the block's entries.

## Attempts to break the fix
A hostile reading set the same pace with claims of overruns, and a slower one: see [S31](S31-pace-set-by-claims.md).
A hospital clears its count of stalls with one report in time, so it can cost every other score a whole wait. That is less than it gets by taking 59 s over each, which no rule can forbid, so it is no further bug.
`AHospitalThatClearsItsStallsCostsLessThanASlowOne` holds it to six tenths of that.

## What is left
No whole fix is possible beside promise 14: to the ledger, such a hospital is a healthy one with a slow machine. `ledger.TestOneHospitalThatIsAlwaysJustInTimeDelaysNoScoreByAMinute` is marked.
