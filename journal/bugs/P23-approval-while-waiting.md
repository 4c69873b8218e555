# P23: a team joins without the approval of a hospital that waits for a cell

**Status:** fixed in pass 1

**Found by:** a hostile reading of the fix of P2.

## How it showed
A hospital that is too large for the first cell ([P2](P2-first-cell.md)) required its approval before any team had joined. One joined all the same. Four more large hospitals enrolled, and it owed that team a report.

## Cause
Since [S2](S2-one-hospital-ends-a-challenge.md), only hospitals in a cell are asked, so that a lone latecomer cannot keep every team out. Nothing looks at the approval again when it gets a cell.

## Fix
The ledger notes each team that joins against such a hospital's policy. The hospital then enters no cell and no final until it has approved them all, or lifted its requirement.

## Tests
`ledger.TestAHospitalThatWaitsForACellRunsNoModelOfATeamThatItRefused` failed before the fix. It now also checks that the hospital enters once it approves.

## Cost
Promise 124 is reworded: such a hospital cannot keep a team out, and stays out itself. A seat and a duty each have one more field. Latecomers who need such a hospital for their cell wait for it.

## What was tried and failed
Nothing. To ask every seat again would bring S2 back.

## Attempts to break the fix
A hostile reading went through finals, shared records, cells that are formed anew and a stalled hospital's late reports, and found no way to make such a hospital run a refused team's model.
A test now takes it through a revocation and a final. The status of a score that waited for it was false: see [S34](S34-status-hid-an-approval.md).
