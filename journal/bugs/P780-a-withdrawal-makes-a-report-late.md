# P780: a withdrawal makes a report late

**Status:** fixed.

**Found by:** an attack as a team, on withdrawals.

## How it showed
A team's model had a slot of about 8 s at five hospitals, which all reported within a second of each other. During the next score, a patient withdrew at one of them 4.2 s into the run.
Four reported as before, and the fifth 4.0 s later. Anyone can see when a hospital reports.

So a team that keeps a long model running learns where and when work began again. A restart of the node looks the same to it. But someone who knows that Ada asked on Tuesday may infer that she is in that set, which no budget covers.
Nothing shows of her record.

## Cause
A task kept the set that it began with, so the node dropped it and started another. A hospital with workers sent them the set again. The node also ended its stream to every member, even when it was idle.

## Fix
Runs, provers and workers have only the whole set, and hand back each record's outcome. The node takes the withdrawn ones off last of all, and then draws the noise and makes the row proof.
It keeps the outcomes until the report counts, so one that is called back from its line needs only that last step again. A round of training keeps its exact sum, and subtracts the withdrawn records' gradients.

Every ciphertext's randomness derived from all the counts, so other adjustments voided the proof of inference. Those that it covers now derive from their own counts. The audit log says so, and older lines open as before.
The row proof used to be made while the coin was on its way. Keeping that, and making it again only after a withdrawal, would have saved each report about 2 ms, and made just those reports 2 ms late.

A recall ends a stream only if a report on it is unanswered, and a report that a quorum has is not made again unless the ledger still asks for it 4 s later.

**What still shows.** A report that is on its way at that moment is broken off, which a member can see. Searching the ids holds up a report that is ready just then,
and the command reads the records, which can slow a crowded machine like any other program.

## Tests
`coordinator.TestAWithdrawalDoesNotStartARunOver`, `worker.TestAReportLeavesOutLateWithdrawalsWithoutAnotherRun` and `delivery.TestARecallOfReportsEndsNoStreamThatHasNoneOnIt`.

## What was tried and failed
These were worked through, and not built. To let running tasks finish would send the patient's result after she has withdrawn, for hours with a large model. To wait only a short while fails against a longer model.
