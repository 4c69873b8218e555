# F200: pausing a node in a test could hang for good

**Status:** fixed.

**Found by:** a run of `e2e.TestAnUpgradeFromVersion1SurvivesDrawnFaults` that hung for nine minutes.

## Cause
The lab stopped a node's whole process group, and waited for each of the node's threads to stop. A thread in `vfork` waits for its child, which had been stopped before its `exec`.

## Fix
The node is stopped first, and then its group. Every process is paused as before, the children about a millisecond later.

## Tests
`local.TestANodeThatIsStartingAChildCanBePaused`, which fails without the fix.
