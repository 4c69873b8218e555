# P261: consent that was withdrawn while the members were out of reach was ignored for up to 30 s after they returned

**Status:** fixed in pass 4

**Found by:** an independent test of the hospital's node, on real nodes.

## How it showed
Two of four members were down when an operator set `teams = []` and `allow_exact_counts = false`. Once they were back, the hospital reported on 27 to 83 more rounds of exact sums,
and on a submission that was first sent 81 s or more after the withdrawal. That breaks D43.

## Cause
New settings reached the hospital's seats only after a reading of the ledger. When that failed, the old seats stayed, and the next try could be 30 s away.

## Fix
The settings are read every 2 s, apart from the work on the ledger and the records. A seat that they rule out is dropped at once, and the others take the new policy. A reading of the ledger that began
under older settings cannot undo that. A round's report that is still on its way is given up too. A try that has waited its whole time for the members is followed at once by the next, so the ledger soon has the policy.

## Tests
`hospital.TestAWithdrawalHoldsWithoutTheLedger` and `TestARoundThatIsWithdrawnFromIsNotDelivered`, each seen to fail without its part of the fix.
The first case was run again on real nodes: no further round was decrypted, and the score stayed pending.

## Cost
The settings are read twice as often. A hospital with something to settle asks the members without a pause while they are away.

## What was tried and failed
Nothing.

## Attempts to break the fix
By its author, by reading. A withdrawal still takes up to 2 s, and a report that a member has already is not called back. Settings that cannot be parsed withdraw nothing, and the log says so.

An independent attempt on real nodes saw the first case hold, and saw no score published in ten withdrawals of exact counts, each of which was published once consent was back.
It found that an enrolment which is under way does not heed a withdrawal: in 2 of 2 runs a node enrolled 2.6 s after the challenge was taken out of its settings, and then did not report.
That is fixed: see [P273](P273-an-enrolment-on-old-settings.md).
