# F441: an outage of the ledger counted towards a hospital being gone

**Status:** fixed

**Found by:** an independent reading of the fix of [H1](H1-an-outage-drops-a-healthy-hospital.md).

## How it showed
A hospital was left out of one score, and the ledger then made no block for an hour. The next block called it gone, before it could say that it was back.
That can use up a patch, and spend privacy budget on second scores without it.

## Cause
The roll call went by the ledger's time. A ledger rests once nothing waits for the hospital, so it could not tell an outage from a rest.

## Fix
Under rules 3, members wake the ledger every half stall time while an absence is being timed, and no block adds more than that to one.

## What was not chosen
A timer like a lease's would keep the ledger making blocks for five stall times after each absence, which is 150 minutes where records are large.

## Cost
About twenty blocks for an absence on a quiet ledger. An outage still counts for up to half a stall time, or 2 s. A quiet ledger now notices in time, where it was up to ten minutes late.

## Tests
`ledger.TestAnOutageOfTheLedgerMakesNoHospitalGone` and `TestAHospitalIsGoneInTimeOnAQuietLedger` were seen to fail without the fix.
`e2e.TestAHospitalIsGoneOnALedgerThatIsOtherwiseAtRest` has real members wake the ledger, and was run only with the fix.
Other tests let an absence last by one jump of the time, which is now an outage. They make the blocks that members would ask for, and check what they did.
