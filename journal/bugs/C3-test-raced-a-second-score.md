# C3: the test of a sample's coin raced a second score

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed

`TestASampleIsDrawnByOneCoin` failed in 1 of 5 runs, with the lying hospital on record twice.

## Cause

The test wanted exactly one lie. The ledger scores the spoilt submission again by itself, and the hospital may lie on that tally too.

## Fix

The fault was the test's. It now wants one lie on the spoilt tally, and allows a second only on the tally that scores it again.

## Tests

Tests that changed: that one, as above, before this pass. It was read again and run.
In pass 2 both forms were made to wait for the second lie. The old one was then seen to fail, and the new one passed.

## Cost

None.

## What was tried and failed

Nothing.

## Attempts to break the fix
A build whose ledger records that lie against another tally fails the new form, and the old one did not look at the tally. A third lie, or one of another kind, fails it too, by reading.
