# P982: a report that a withdrawal recalls shows that to members

**Status:** open. A member learns that some patient of that hospital withdrew at that moment, and not who. It breaks the words of promise 21, though no randomness serves two different counts.

**Found by:** an attack on the fix of [P780](P780-a-withdrawal-makes-a-report-late.md).

## How it shows
A report that no quorum has yet is broken off when a patient withdraws, and sent again without them. The second repeats the first's proved ciphertexts and its proof of inference, which a restart would not.
A report is on its way for about half a second, so in a rush some report nearly always is.

## Tests
`worker.TestAReportThatIsMadeAgainRepeatsNoCiphertext` is marked.

## What was tried and failed
Neither of these was built again. A fresh proof makes the report late, which any team can see: that was P780. To let the first report go on would release a record after its patient had withdrawn, however long the line had been down.
