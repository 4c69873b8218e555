# A member holds what waits

## The problem

A member turned a commitment away after 5 s without a block that held it, and the hospital sent it again. So an overloaded ledger was given more to do.
[The hospital's side](2027-01-10-a-hospital-waits-quietly.md) had timers of its own.

## The choice

A member now holds a commitment until it can answer, or its stream ends. The timer had three other uses, and each needed an answer.

| the timer also | now |
| --- | --- |
| gave back the hospital's credit | Credit bounds all that waits at a few thousand, and each honest proposer brings the oldest thousand. One that the ledger can no longer take fails at that block. |
| brought the request again under a new sharing | The answer is under the sharing that holds when it is given. |
| ended the wait for a submission that is never saved | That wait still ends, but only after 2 s and the member's own vouches for submissions. Slow blocks no longer end it. |

Two polls of 20 ms went too: for room in a bay, and for a seal's last reports.

## What it gains

12 members and 150 hospitals on four cores, with eight models at once, under the profiler. The machine had a load of 200 to 400 from work of the lowest priority. The three ran in turn, and every score was checked.

| | commitments that a member got, of 1,200 | a member's CPU-s for a score | CPU-s in all | median wait, s |
| --- | --- | --- | --- | --- |
| timers on both sides | 1,706, 1,565, 1,496 | 1.09, 0.87, 0.85 | 27.1, 22.2, 22.5 | 73, 52, 50 |
| only the member's | 1,477, 1,798, 1,252 | 0.90, 0.79, 0.70 | 19.2, 15.5, 14.1 | 50, 47, 41 |
| none | 1,201, 1,202, 1,200 | 0.84, 0.72, 0.59 | 18.7, 12.6, 12.4 | 49, 46, 35 |

So the member's side by itself takes 7% to 16% off a member, and most of the whole gain is the hospital's. Runs differ by more than that from one round to the next.

## What still goes by time

| | why it stays |
| --- | --- |
| An entry is sent again after 1 to 2 s, and a share every second to peers that have not decrypted | Gossip may lose either, and nothing says that it has. A repeat costs its receiver a hash or a look-up. A share's does grow with the wait for the block that publishes it. |
| A client asks one more member at each delay, and changes those that it watches | It cannot tell a slow member from a liar. The delay follows the pace of answers. |
| A submission waits 10 s at a member | The client may need another member, and the repeat finds the model already taken. |
| A member reviews its queue four times a second | That has a bound, whatever the queue's length. |

## Reads

In the rush, a read's p99 was 685 ms. Reads went to any member, so two in three were far, and one in twelve met the slowest.
A client that makes over 40 calls in 20 s now runs the race that a submission runs, and turns first to its winner. The price is that a liar who wins can slow all of that client's reads, each by 0.6 s at most.

With 12 members 80 ms apart, 10 ms a sync and 200 reads a second from 16 clients, on the same four cores:

| status reads after the first 6 s, ms | median | p99 | p99 of all reads in the run |
| --- | --- | --- | --- |
| any member | 178, 179, 180 | 257, 251, 349 | 361, 359, 372 |
| the near one | 120, 112, 125 | 230, 223, 255 | 361, 364, 365 |

The whole run's p99 did not move, since in 32 s it is that of the first connections. We have not shown what makes the rush's tail: its readers' machine was not profiled, and each of 16 readers works out every new score's figures.

## A team's history

`submit --bins` looked for the same model among the team's submissions, one read each: 6.1 s after 18 at 0.2 s a round trip, and a timeout after 400. It now takes 1.5 s after 18, as after none, with one read of an index in the state.
[A9](bugs/A9-a-scores-own-bins-take-quota.md) had turned an index down, since it would miss what came before an upgrade or a new key. So this one goes by the team's name, and the migration fills it.
A member's search with no index could not prove that there is none, and an alias among the submissions' ids would give a tally two ids.

## A member's other costs

We profiled six members over the rush of version 3, meaning to take the largest costs beside the proofs. None is large, and we took none.

| | share of a member |
| --- | --- |
| checking proofs | 37% |
| system calls, mostly on sockets; the scheduler | 8%; 5% |
| summing, sharing and decrypting | 5% |
| SHA-256, of which a report's four hashings are half | 5% |
| consensus; running blocks | 3.5%; 3% |
| checking signatures | 3% |
| allocating 25 MB a score; collecting it | 7%; 2% |

Some of those overlap. Hashing a report once less would gain 0.6%, and a stack that needs no growing 1.5%. About a sixth of the garbage is reports in transit, and most of the rest is the checks'.
