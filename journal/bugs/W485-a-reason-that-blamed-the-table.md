# W485: the reason for leaving out a C-index blamed the table

**Status:** fixed in pass 4

**Found by:** an independent attempt to break the fix of W252.

## How it showed
In an attempt on the last rules of [W252](W252-only-some-times-are-of-visits.md), with over a tenth of the records censored at the time 0. In 24 intervals, a score said that the table was too small, but the same times had no figure in 48 either.
There it said that the table could not show which events those records outlived. It said so even where each time had an interval to itself.

## Cause
The rules for a small table were tried first, and the other reason named a cause that holds only if the first interval has several times.

## Fix
The rule for records that are censored at the start is tried before the other rules for heaps, and its reason says only what the rule found. The same figures are left out.

## Tests
`metrics.TestTheReasonForRecordsCensoredAtTheStartIsTrue` was seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
An independent attempt on real nodes had heaped times, in two sizes of table. With 12% or 20% of the records censored at 0, each score gave the new reason. With 8% or none, each C-index was within 0.0003 of the exact one.
