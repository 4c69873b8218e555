# P700: a stay's length shows in a run's memory

**Status:** fixed.

**Found by:** reckoning what the fixes of P580 and P583 still allowed, and then trying it.

## How it showed
A hospital set aside 85 MiB for four threads of a crafted graph. On five real nodes, the child of the one whose stays had 17 steps held 519 MiB, and the others' 156 to 173.
A machine with room for only the lesser would have failed, in public, on those stays alone. A second graph did it with no large tensor: Resize builds its own tables only if the sides differ.

## Fix
Everything that the runtime allocates in a call comes from [the thread's arena](../2027-01-08-a-fixed-arena.md). If sides vary, admission fixes its size, the hospital sets that much aside,
and the child takes all of its pages before it is sent a record. A patient who does not fit fails alone. The same five children then held 429 to 431 MiB.

## Tests
That fix has given way to [the same shapes for every patient](../2027-01-08-the-same-shapes.md). `sandbox.TestEveryPatientComesAtTheGreatestSidesWithItsValidity` and `sandbox.TestARunTakesTheSameTimeAndMemoryOnAnySides` guard that.
