# S9: a claim of an overrun on a proved model cut a cohort from 40 to 5

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
One hospital claimed an overrun on a rival's proved model, and its whole cell of 35 was left out.

## Cause
The rules took a claim on any submission, though no honest hospital makes one on an integer model.

## Fix
They ignore a claim on a tally that has a proof due. Such a hospital stalls like any other.
Since [S57](S57-failing-proved-model.md), they take the claim, and it does to that one tally what a stall would.

## Tests
`AClaimOfAnOverrunOnAProvedModelDoesNotTakeAWholeCellOut`, seen to fail first.

## Cost
None.

## What was tried and failed
Treating a few claims on unproved models as plain absence: one team then used up every split of 40 hospitals with 7 submissions.

## Attempts to break the fix
A hostile reading found that such a claim changes no timer but that of silence. Claims on models that are not proved could set the pace: see [S31](S31-pace-set-by-claims.md).
