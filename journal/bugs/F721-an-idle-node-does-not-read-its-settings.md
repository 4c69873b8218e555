# F721: the stated cure for a void `report = true` failed on an idle node

**Status:** fixed

**Found by:** an independent attempt to break the fix of [F682](F682-restored-settings-rejoin.md).

## How it showed
The refusal said to let the hospital run without the line. An operator took it out under a running node, waited and wrote it again, and the hospital stayed out.

## Cause
The advice was wrong: an idle node reads its settings only when work comes, or a command tells it to.

## Fix
The refusal and the reference name `hospital enrol`, which reads them.

## Cost
None.

## Tests
None, since only words changed. The independent test's control ran that command, and the hospital rejoined.
