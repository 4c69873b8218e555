# P581: a stay's length slows the check of a graph

**Status:** fixed.

**Found by:** an attack as a team, on inputs whose sides vary.

## How it showed
The child follows a graph again at each patient's sides, and that was charged by the node. Thirty nodes of 1,024 operands were small enough to be worked out only on a stay of 17 steps, which then took 230 ms at a cost of 1.2.

## Fix
No node of over three operands is worked out. Each operand and each result is charged as if it were, and each lookup as if it needed clamping.

## Tests
That fix has given way to [the same shapes for every patient](../2027-01-08-the-same-shapes.md). `sandbox.TestEveryPatientComesAtTheGreatestSidesWithItsValidity` and `sandbox.TestARunTakesTheSameTimeAndMemoryOnAnySides` guard that.
