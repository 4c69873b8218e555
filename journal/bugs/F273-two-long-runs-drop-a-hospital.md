# F273: long runs in two challenges had a healthy hospital left out of both

**Status:** fixed.

**Found by:** an independent attempt to break the fix of H3.

## How it showed
Two challenges with a stall time of 60 s each got a model that takes one hospital 40 s. Both scores covered five hospitals of ten, where version 2 covered all. It was never released.

## Cause
The fix of H3 gave each panel its own turn for long runs, so the two shared the cores and both took 80 s.

## Fix
That part is undone. The wait that it was meant to end is part of [F272](F272-a-large-run-drops-a-hospital-elsewhere.md).

## Tests
`schedule.TestLongRunsOfAllPanelsGoOneAtATime`.
