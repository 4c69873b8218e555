# S120: one lying hospital could hold for ever a model that others had overrun and finished

**Status:** fixed in pass 2

**Found by:** a hostile reading of the ledger's rules.

## How it showed
In a hostile reading, on the rules alone. On a panel of one cell, a model overran at four hospitals of ten, which then finished it. A fifth claimed an overrun too, and never reported.
Nine had reported, no timer ran, and the score waited for good. The threat model said so, but the requirements let a score wait only if K hospitals cannot be had, and promise 102 says that fewer than K hold none for ever.
On a panel of several cells, the same lie cost the submission its second score.

## Cause
The rules counted every claim ever made towards the K that put the blame on the model, and blame never ended.

## Fix
Blame holds a tally only while K hospitals that are present have yet to finish it. The claims of fewer lapse after a hundred stall times, and new claims do not put that off.
A submission loses its second score only if K were still running it at its seal.

## Tests
`ledger.TestOneLiarCannotHoldAModelThatOthersHaveOverrunAndFinished`, seen to fail without the fix. `TestAModelThatKHospitalsHaveNotFinishedSplitsNoCell` keeps the other side.
In `overrun.txt`, one comment changed, and no step.

## Cost
A cell is split for good if its last honest hospitals need over a hundred stall times, by default 100 minutes, and the ledger makes blocks for that long. A team gains nothing, since it could already split a cell by overruns at fewer than K hospitals.
Meanwhile those hospitals' later claims share the timer, as beside any claim that still waits. A slow model can now be run a second time, behind all other work.

## What was tried and failed
On paper, the usual ten stall times would split a cell for nearly every model that is honestly that slow, since small hospitals finish first.
A model that K−1 honest hospitals never finish is still held by one more claim. Those are K open claims, which no rule can tell from a model that fails at K, and it holds no other score.

## Attempts to break the fix
By its author first. In its test the liar goes on claiming and finishing other models. See also the [worlds in which claims stay open](../2027-01-05-rules-again.md#a-fourth-reading).

An independent review found that it slowed every block: see [S130](S130-open-claims-slow-every-block.md). By reading, a lapse only lets the usual rule choose, with the panel's history, and the budget is asked after that.
So it gives no cohort that an absence would not. A hundred of the longest stall times fit the timer. Two liars can each start their timer again by a false report, but only once for a tally, and on record.
Each older claim that a liar delivers also puts the lapse off: by a quarter of a stall time, or by the whole wait if over a quarter of the panel withholds. Those claims are finite, though S121 allows more of them.
The [worlds with open claims and restored members](../2027-01-05-rules-again.md#a-fifth-reading) had such lapses.
