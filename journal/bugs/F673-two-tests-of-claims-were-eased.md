# F673: two tests of claims had been given one more stall time

**Status:** fixed

**Found by:** a review of `3cb015e8`, by reading, as Y16.

## How it showed
With [leases](../2027-01-08-leases.md), two tests no longer got their seal at once, and waits of 61 s and 4.5 s were put before their checks.

## Cause
In `TestAnOverrunBesideAClaimThatHasLapsedSplitsNoCellAndIsScoredAgain` the rules were at fault. A hospital that delivers nothing should cost one wait, but its claim was charged to it only at a seal. One on a tally that was held cost a second wait.

In `TestNewClaimsDoNotHoldAModelThatHasHadItsWait` the old demand was wrong. All ten hospitals overrun, nine report, and it wanted a seal over five in that block, though the tenth is at work. That is against promise 14.
We built a rule that meets it, and had to take out the check that a tenth which finishes within the stall time is summed.

## Fix
From rules 3, a claim on a first score is charged once its lease has run out, unless the model is to blame. Any report clears that, as before. The first test has its old text again.

The second now runs the same blocks with and without new claims, and wants the seal at the same moment, within a stall time and a second.

## Cost
A hospital whose claim on a held tally has run out, and which has delivered nothing since, gets no first wait on its next. Its cell is not split for that, and the submission is scored again.

## Tests
The first was seen to fail without the fix. With a planted fault, by which each new claim gives 100 ms back to the others, the second fails, and its eased form passed. Neither depends on a real clock.
