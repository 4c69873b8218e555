# F340: the converter dropped an empty item of a stack

**Status:** fixed

**Found by:** an independent test of the converter.

## How it showed
The cell `a.png||c.png` gave two views, so a model got the third as its second. A node refuses that cell.

## Cause
`patients.convert` stacked whichever items were not empty.

## Fix
An empty item before another is refused. Empty ones at the end move nothing, and are left out as before.

## Cost
**Upgrade:** convert again any table in which a stack has an empty item before another.

## Tests
`test_no_item_of_a_stack_takes_an_empty_ones_place` was seen to fail without the fix.
