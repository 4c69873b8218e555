# S740: a hospital that can deliver only some reports holds the others up

**Status:** open.

**Found by:** the outside check, whose *half-cut-hospital* fails on it with seed 77381.

## How it showed
A hospital reached 8 of 12 members, so it got no coins, but it went on delivering reports on unproved models. Proved scores waited up to 38 s, where promise 104 says about 5.
It takes a challenge that allows unproved models. Nothing was wrong, lost or leaked.

## Fix
None yet. Each counted report renews the hospital's lease and ends its miss, even if it passes over an older tally, until that is a stall time old. Members also take any report that arrives for progress.
A hospital that says it needs no time should get neither from a later tally's report.

## Tests
`ledger.TestAHospitalThatDeliversOnlyOtherReportsCostsSeconds` is marked, and was seen to fail.
