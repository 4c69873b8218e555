# W16: a board replaced a score by a narrower one

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
A hospital was revoked while a second score was collecting. That was sealed over 5 hospitals, and took the place of one over 9. The audit passed it.

## Cause
The rules compared the two only when the second began, and the audit not at all on a panel with a revoked hospital.

## Fix
The rules compare them again before the seal, and drop a second score that would cover no more records. The audit always compares their records.

## Tests
`ABoardNeverReplacesAScoreByANarrowerOne` and `mixed.EveryFeatureTogether`, both seen to fail first.

## Cost
A second score can have the stage `dropped`.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading found a second score that was no wider than the first on shared records: see [S32](S32-second-scores-on-shared-records.md).

That rule and its test have since given way to [epochs](../2027-01-10-epochs.md).
