# P580: a stay's length makes a model run out of memory

**Status:** fixed.

**Found by:** an attack as a team, on inputs whose sides vary.

## How it showed
Admission frees each tensor after its last reader in the file's order, and the runtime has an order of its own. A graph kept 60 tensors of 8 MB at once, which were large only on the longest stay and on one of 17 steps.
It passed as no costlier there than at the greatest sides. A hospital with such a stay failed, in public, and one without did not.

## Fix
No side of a tensor may be longer at a patient's sides than at the greatest. Before it sees a record, the child runs a blank patient of the greatest sides and measures the heap that this takes.
If that is over its bound it gives up, alike at every hospital. The run is padded to that patient's time too, if it is over the cost.
That left [the heap's gaps](P583-a-stays-length-fragments-the-heap.md).

## Tests
That fix has given way to [the same shapes for every patient](../2027-01-08-the-same-shapes.md). `sandbox.TestEveryPatientComesAtTheGreatestSidesWithItsValidity` and `sandbox.TestARunTakesTheSameTimeAndMemoryOnAnySides` guard that.
