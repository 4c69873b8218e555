# S740: a hospital that can deliver only some reports holds the others up

**Status:** fixed.

**Found by:** the outside check, whose *half-cut-hospital* fails on it with seed 77381.

## How it showed
A hospital reached 8 of 12 members, so it got no coins, but it went on delivering reports on unproved models. Proved scores waited up to 38 s, where promise 104 says about 5.
It takes a challenge that allows unproved models. Nothing was wrong, lost or leaked.

## Cause
A miss took the hospital's word, a quorum's and the ledger's, and none of the three said which report it meant. Each took any other report for progress.

## Fix
The hospital [names the submission that it is stuck on](../2027-01-08-a-hospital-says-it-is-stuck.md), and members have no part in a miss. After one, a report that passes over an older tally neither ends it nor renews the lease.

## Tests
`ledger.TestAHospitalThatDeliversOnlyOtherReportsCostsSeconds` failed before. It now sends the new word, allows 8 s where it allowed 25, and also has a panel too small for a miss.
The mixed simulation's worlds with deadlines draw such a hospital.

## Cost
Such a hospital comes back with each report that it can deliver in its turn, so a later proved score can cost the few seconds again.
