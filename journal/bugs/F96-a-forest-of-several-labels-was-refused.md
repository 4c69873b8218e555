# F96: a forest of several labels was refused over tied votes

**Status:** fixed

**Found by:** an independent attempt to break the fixes of conversions and masks.

## How it showed
Forests of 20, 40 or 50 trees, which version 2 scored rightly, were refused.

## Cause
A2's fix compared their classes with the file's, whose 32-bit sums part tied votes.

## Fix
Those votes now add up exactly, and a class that the scored form has right passes.

## Cost
Such a forest converts to other bytes.

## Tests
`test_a_forest_of_several_labels_keeps_its_tied_votes` was seen to fail without the fix.
