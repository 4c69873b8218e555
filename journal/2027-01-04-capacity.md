# Credit in place of collapse, and what a member's cores go to

> **Superseded in part.** Standby and the figures are [in a later entry](2027-01-04-forty-a-second.md).

## The problem

With 988 hospitals, 20 submissions just after the proposer died stalled the ledger for minutes, in three runs of three. Members
reached 30,000 to 80,000 goroutines, and spent 60% of their time collecting garbage. With 40 hospitals the system saturated at 16
scores a second, and a member spent 0.16 s on each.

Reading the code showed four ways in which a slow member was given more work:

- Each report was a call, and a hospital kept up to 32 under way at each member. A member had a goroutine and three reads of the
  state for each call before it could say no.
- A hospital sent every report to every member again after 4 s, until the ledger counted it.
- A member that saw others vouch for a report fetched it from them, while the hospital's own copy was still on its way.
- Go's memory limit was a fixed 800 MiB, so near that a member did little but collect.

Unless they say otherwise, figures are from 23 virtual machines with IFMA, as in [rush.md](2027-01-04-rush.md), one run each. Their hosts took
up to a quarter of some members' time, and once half, so runs of like code differ by more than most of the small steps here.

## Credit

| option | why not, or why |
| --- | --- |
| Keep the calls, and refuse early and cheaply | A refused report has still crossed the network, and comes again. |
| Members ask for each report that they want | One more round trip on every score's path. |
| One queue at the member, oldest tally first | Equal credit gives nearly that order already, with no queue to keep. |
| **One stream for each hospital and member, with credit** | A report waits at its hospital, where it costs the member nothing. |

A member shares 2,048 slots of 128 KiB among the hospitals that are connected, from 2 to 64 each, and an answer returns a slot. A hospital
sends its oldest tally first. It sends a report again only if the stream that acknowledged it has ended, or that member refused it. A member does
not fetch a report while its hospital is still sending, and only stores one whose tally is published. The collector's goal now follows the
live heap, so there is no limit to run into short of the machine's own.

In `wide-burst.json` a member then had about 6,000 goroutines at the height of the burst, 4,200 of them for its links, and at most 863 MiB.
The p99 was 30 s, and 22 s with another seed.

**Why not HTTP/2.** A Connect stream would have been less code, and we did not build it. By our reading of `net/http`, a message there still passes
through five goroutines and brings a window update. A stream is therefore length-prefixed protobuf on an upgraded TLS connection, and members' gossip uses one too.

## A member's time

One member's profile over 20 s, in ms for a score. The first column is at 14 scores a second, and the others at about 22.

| | calls | streams | groups too |
| --- | --- | --- | --- |
| checking reports' proofs | 42 | 33 | 44 |
| HTTP/2, and the handlers of reports | 36 | 10 | 12 |
| storing | 12 | 8 | 6 |
| checking shares, sharing and decrypting | 13 | 10 | 12 |
| the collector | 9 | 3 | 3 |
| the rest: consensus, the state, reads | 35 | 21 | 21 |
| in all | 147 | 85 | 98 |

The first row's arithmetic did not change, so it shows how far one machine's speed varied. Another member had 86 in all in the third run.

**Groups.** No score comes sooner for a vouch on some of its reports. So while the remaining hospitals are busy sending, a member waits
up to 400 ms for them, and then syncs and vouches for the tally's reports together, in order of seat. Calls to store fell from 18,256 in 20 s to 1,984.
Blocks came every 216 ms where they had come every 459, though one member's host was also much busier in the earlier run.

**Standby.** A score needs a quorum, but a member that lagged checked everything three seconds late, which helped nobody. Each tally now has
three members of twelve on standby, in rotation. They check it only when nothing else waits, or after 2 s, and give it up once it is published.
With time to spare nothing changes. In `capacity.json` the median wait went from 6.8 to 2.9 s and a member's CPU from 0.112 to 0.098 s. The second run
had other machines and three smaller changes, so it does not isolate this one.

**Smaller things,** none of which we timed alone: records that no block has changed stay parsed; large multiplications reuse their memory;
sums and interpolation run eight points at a time; forests are compressed on their way, from 677 kB to 300; and the database's memtable is 16 MiB.

## The window stays

We hoped that credit would make the window of [overload.md](2027-01-04-overload.md) needless. It does not where hospitals share cores, since there the members are not
what is short. With all 52 nodes on 4 cores of an idle machine, and three submissions a second:

| scored after | 30 s | 60 s | 90 s |
| --- | --- | --- | --- |
| without the window | 2 | 5 | 6 |
| **with it** | 16 | 53 | 93 |

We did not try without the slack. What did go is the bound by which a starved member turned teams away at 128 tallies.

## Two runs that broke a promise

- **Promise 16, in `capacity.json`.** A malformed model arrived just as its team used up its quota, and was refused for the quota. That was true, but it told
  the team to send the file again tomorrow. A member now looks at the model first. The same workload and seed then broke no promise.
- **Promise 7, in `burst.json` on 8 cores.** Nearly all were saved within 17 s, and then for 75 s nothing was while something waited. We take that to be the starved
  members' bound, the only thing that refuses while scores are being published, though the run kept no record of the refusals. Saving is cheap, and is what
  a team needs before a deadline, so the bound is gone. A challenge still holds at most 2,000.

## Wrong guesses

- **The nearest member for models.** Picking the quickest ping sent a whole site's hospitals to one member, which then sent three times as many bytes
  as others. They now draw among all that are near.
- **Hospitals would be next.** At 24 a second the smallest are three quarters busy, and the largest hospital's machine a third. The members fill up first.
- **The member's process is its machine.** At 24 a second the process takes about 2.4 of 4 cores, and the tunnels and the kernel over one more.

## What is left

- **24 a second is the edge,** and `capacity.json` misses its p99. For 100 s the medians were 1.4 to 3.0 s and the longest wait 6.2 s. Then seals slowed for 15 s while
  members had room, and the p99 became 16 s. One hospital's host was taking 13% of its time just before, but we did not find the cause.
- **Overload still costs a quarter.** At 50 a second the system scored 15.4 a second, against about 22 at its best, and 20 to 29 once the arrivals stopped. Some of
  that is saving done in advance. Some was the repair loop reading every queued model every two seconds, which it no longer does; we did not run it again.
- Checking proofs is two fifths of a member's time, and nearly all of that is field arithmetic.
- On one machine the sandboxes take 39% of a burst, nearly half of it in the kernel. Nothing here touched them.
- Starting on a model before it is saved ([rush.md](2027-01-04-rush.md)) was not tried. A sample's coin is only for a saved tally, so with proofs it could hide only the first run.
