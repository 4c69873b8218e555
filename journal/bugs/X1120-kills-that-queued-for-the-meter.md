# X1120: the benchmark killed nodes late, and then played several faults at once

**Status:** fixed.

**Found by:** [drawn workloads that broke promises on waiting](../2027-01-08-why-drawn-runs-failed.md), such as `bench faults --derail --seed 630471701`.

Before each kill the meter scanned the machine's processes and sockets, under one lock. On busy cores a scan takes a second, so 22 members that were to die together took 25 s.
The faults that had queued behind that outage were then played within seconds. More than f members lost their disks at once, which the seed had not drawn, and the ledger stopped until a recovery. Nothing was wrong or lost.

## Fix
Kills that come together share one scan.

## Tests
`meter.TestNodesThatAreKilledTogetherShareALook` was seen to fail.

## Independent reading
The lab is no easier. Every kill still comes, now nearer to its drawn time, and a node is settled only on a look that began after it was asked for. Package `meter` passed. No drawn workload was run.
