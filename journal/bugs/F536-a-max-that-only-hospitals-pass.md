# F536: a time's `max` is ignored if only the hospitals' times pass it

**Status:** open

**Found by:** an independent test of the fix of [F341](F341-settings-that-were-ignored.md).

## How it showed
With `max = 9802` and a sample within that, a hospital's record with an event at 20,000 is read as it is. So the score is over a longer follow-up than the organiser may have meant.

## Cause
A time's `max` is not among the terms, so hospitals never learn it.

## Fix
None was built. There are two ways, and each breaks files that are right today:
- To refuse every `max` on a time stops the files in which no time passes it, which version 2's reference allows. The folders of an earlier `up` hold such files too.
- To put it among the terms, for hospitals to enforce, needs new rules. The same file would then no longer give the terms that were admitted.

## Cost
None.

## Tests
`challenge.TestAMaxThatOnlyAHospitalsTimesPassIsNotIgnored` is marked as expected to fail.
