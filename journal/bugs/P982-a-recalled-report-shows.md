# P982: a report that a withdrawal recalls shows that to members

**Status:** fixed.

**Found by:** an attack on the fix of [P780](P780-a-withdrawal-makes-a-report-late.md).

## How it showed
A report that no quorum had yet was broken off when a patient withdrew, and sent again without them. The second repeated the first's proved ciphertexts and its proof of inference, which a restart would not.
A report is on its way for about half a second, so in a rush some report nearly always is. A member learned that some patient of that hospital withdrew at that moment, and not who.

## Cause
A withdrawal acted on reports that members had begun to receive.

## Fix
It takes back only reports of which nothing was sent, and its command waits for the others. One that does not get through is given up on a timer that knows of no withdrawal, and made again with a new seed.
[The decision](../2027-01-08-a-withdrawal-waits.md) has the options that lost.

**What still shows.** A report that waits unsent is held up for as long as its last step takes again, and may change places with the next.

## Tests
`delivery.TestMembersSeeTheSameWhetherOrNotAPatientWithdraws` and `worker.TestAReportThatIsMadeAgainRepeatsNoCiphertext` fail without the fix. `delivery.TestAWithdrawalStopsEveryReportOfWhichNothingWasSent` guards the other side. It replaced `TestARecallStopsAReportThatIsOneShortOfAQuorum`, which wanted the very behaviour that showed a withdrawal.
