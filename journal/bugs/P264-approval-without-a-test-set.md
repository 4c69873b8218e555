# P264: `require_approval` was silently dropped by a hospital that listed only records for a final

**Status:** fixed in pass 4

**Found by:** an independent test of the hospital's node, on real nodes.

## How it showed
The settings had `final_records`, `require_approval = true` and no `records`. A team that was not listed joined, and its final score covered the hospital. That breaks D62.

## Cause
The ledger keeps a list of teams only with a test set, and the node looked at the requirement only for one.

## Fix
Such records are neither enrolled nor reported on, and the reason says what to do. The settings as a whole are not refused, or a running node would keep its earlier ones, and a stopped one would leave its other challenges.

## Tests
`e2e.TestApprovalIsNotDroppedForWantOfATestSet`, seen to fail without the fix. The first case was run again on real nodes, and `hospital enrol` refused.

## Cost
A hospital cannot both vet teams and join only the final.

## What was tried and failed
Nothing.

## Attempts to break the fix
By its author, by reading.

An independent attempt ran the first case on real nodes twice, and `hospital enrol` refused with that reason. It found no way round by reading.
