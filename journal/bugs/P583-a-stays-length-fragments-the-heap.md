# P583: a stay's length fragments the heap

**Status:** fixed.

**Found by:** an attack as a team, on the fix of P580.

## How it showed
A graph freed four large blocks between small ones that stayed. Its next four fitted those gaps at the greatest sides, and missed them on a stay of 17 steps, though no tensor was larger there.
Only a hospital with such a stay ran out of memory.

## Fix
If sides vary, each block of 16 KiB or more gets pages of its own, so memory follows the tensors that are in use. Fresh pages are slower, which the cost allows for.
To run the patient again in that way after a failure would have cost others nothing, but its time would have shown.
[A fixed arena](../2027-01-08-a-fixed-arena.md) has since replaced this.

## Tests
That fix has given way to [the same shapes for every patient](../2027-01-08-the-same-shapes.md). `sandbox.TestEveryPatientComesAtTheGreatestSidesWithItsValidity` and `sandbox.TestARunTakesTheSameTimeAndMemoryOnAnySides` guard that.
