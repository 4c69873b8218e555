# K30: does an upload on a narrow line miss its limit?

**Status:** no bug found.

**Found by:** a review of the outside check's runs, in which 16 MB at 5 Mbit/s had taken 32 to 40 s. The limit is 30.

## What was tried
*team-on-dsl* and *broken-transfers* ran side by side on three cores, with the seeds that had failed in the first. Every promise held.

| longest stall, in s | seed 78568 | seed 9005 |
| --- | --- | --- |
| *team-on-dsl* | 28 | 29 |
| *broken-transfers*, for [S903](S903-a-dead-pull-still-promises.md) | 22 | 10 |

The line alone needs 26 s, so the first has little room. These four runs do not explain the earlier ones.

## Tests
Those two scenarios.
