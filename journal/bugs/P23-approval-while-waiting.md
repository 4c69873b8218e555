# P23: a team joins without the approval of a hospital that waits for a cell

**Status:** open. While a hospital is in no score yet, as a latecomer or because it is too large, a team that it has not approved can join the challenge, and the hospital runs that team's models once it is in.

## How it showed
A hospital that is too large for the first cell ([P2](P2-first-cell.md)) required its approval before any team had joined. One joined all the same. Four more large hospitals enrolled, and it owed that team a report.

## Cause
Since [S2](S2-one-hospital-ends-a-challenge.md), only hospitals in a cell are asked, so that a lone latecomer cannot keep every team out. Nothing looks at the approval again when it gets a cell.

## Fix
None yet.

## Tests
`ledger.TestAHospitalThatWaitsForACellRunsNoModelOfATeamThatItRefused` is expected to fail.

## Cost
None.

## What was tried and failed
Nothing was built. To ask every seat again would bring S2 back. What is left to try is to record the teams that join over a hospital's refusal, and to keep it out of
every cell and final until it has approved them.
