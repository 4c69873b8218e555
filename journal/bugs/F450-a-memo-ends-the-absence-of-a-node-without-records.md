# F450: the memos of a node without its records ended its absence

**Status:** fixed.

**Found by:** the independent test that found F430, by reading.

## How it showed
A node whose records were missing renewed its memo at each start, as it does every ten minutes. Each time the ledger took it for alive, so scores waited for it again, and the time until it is gone began anew.

## Cause
A memo comes in a sign of life. The fix of F430 covers only challenges that are retired.

## Fix
A silent node with no ready seat marks a mere renewal as `idle`. The ledger then keeps the memo, and nothing else changes.
To call such a challenge retired would have given teams the wrong advice. A node that is ready for other challenges is [G6](G6-an-absent-hospital-is-never-gone.md)'s case.

## Cost
One more field in an entry, under rules 3.

## Tests
`e2e.TestTheMemosOfAHospitalThatCannotReportDoNotEndItsAbsence`, seen to fail.
