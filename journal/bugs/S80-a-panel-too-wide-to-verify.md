# S80: a very wide panel with many subgroups could publish scores that nobody could verify

**Status:** fixed in pass 2

**Found by:** not recorded.

## How it showed
By arithmetic, and then with forged seats. With 64 subgroups and 12 classes, an enrolment has 54 kB of anchors, and each receipt holds them all. The verifier reads 160 MiB of a state proof.
That was passed at about 3,100 hospitals, or at about 1,240 with the most feature commitments, and the rules took more.

## Cause
Only the feature commitments of a panel were bounded.

## Fix
A panel's anchors and feature commitments take at most 128 MiB together, and the verifier's limit is defined as 32 MiB more. The rules refuse an enrolment beyond that, and terms whose `min_hospitals` would not fit.

## Tests
`ledger.TestNoPanelOutgrowsWhatTheVerifierReads`, seen to fail without the fix. It forges the other seats, so no receipt of the fullest panel was built.

## Cost
With the most subgroups, a panel has room for about 2,480 hospitals, or 620 with the most feature commitments.

## What was tried and failed
Nothing. The key's history is in the 32 MiB, and grows with each change of members, which no rule bounds.

## Attempts to break the fix
By reading only. The targets and the subgroups are checked before their size is computed, and an enrolment that replaces another is not counted twice.
