# F494: a long queue takes over 60 s to empty after a fault

**Status:** a [limit of the design](../../docs/limits.md), with no marked test. Scores stay pending for as long as the work that piled up takes.

**Found by:** the outside check, once it allowed nothing for overload.

## How it showed
On three busy cores, 115 of 288 scores of *burst* came over 60 s after the last fault, and 14 of 2,060 of *backlog*. All were published. That breaks promise 20.

In the test, three teams submit 60 costly models while five hospitals of 100,000 records are stopped. On three cores, 53 were pending a minute after the restart.

## Cause
Members save submissions by quotas and by the length of the queue, and not by how long hospitals will need for it.

## Why it is open
No fix was built. Saving only a minute's work would turn good submissions away in every outage and rush, and one large model can take longer by itself.

## Tests
Promise 20 now names the queue and the spare capacity, and the checker and the outside check hold every run to that.
