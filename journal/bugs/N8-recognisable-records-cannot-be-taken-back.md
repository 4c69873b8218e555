# N8: consent to recognisable records cannot be taken back

**Status:** fixed

**Found by:** an independent test of a hospital's node.

## How it showed
With `allow_recognisable_records` changed to false after the opening, `check` and `enrol` succeeded and the next score covered the hospital.

## Cause
Five allowances were looked at only for a set that was not enrolled yet.

## Fix
A seat remembers the limits under which it was surveyed, and the gate takes it away as soon as one of those is taken back. The next survey checks the enrolled set again. [The decision](../2027-01-09-one-gate.md) says when a line must be written as false.

## Cost
A node on a new data folder fetches each challenge's sample once, of up to 4 MiB, before it reports.

## Tests
`enrolment.TestEveryConsentAndLimitHoldsForEveryKindOfWork`.

**Upgrade:** An enrolled set that can be told from its challenge's sample stops unless the settings say `allow_recognisable_records = true`. Run `hospital check` after installing.
