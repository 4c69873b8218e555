# W469: a large snapshot was begun five times

**Status:** fixed.

**Found by:** `make bench-age` at 500,000 scores.

## How it showed
A member with a lost disk voted again after 108 and 101 s. The snapshot that it kept took 30 and 23 s. It had cut off four honest ones before that, after 10, 10, 20 and 20 s.

## Cause
A source had one time for the whole snapshot, whatever its size, and that doubled only once f+1 had run out of it. With twelve members, two minutes would have been lost.

## Fix
Each part that is full and true earns a hundredth of that time, and a source can save up no more than all of it.

## Tests
`recovery.TestOnlyASourceThatFallsBehindIsCutOff`, whose steady source fails if a part earns nothing.

## Cost
A liar that sends true parts at 10 MiB a second and withholds the last now wastes a tenth of a second for each MiB of the state. It could waste up to twice an honest source's time before.
