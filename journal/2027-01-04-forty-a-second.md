# From 24 scores a second to 38, and what overload still costs

## The problem

[Last time](2027-01-04-capacity.md) the system saturated at 22 to 24 scores a second. `capacity.json`, at 24, had a p99 of 12 to 16 s against 5,
with 15 s of slow seals that we could not explain. At 50 a second, throughput fell by 30%.

We worked on a shorter form of that workload, 50 s at a fixed rate, on the 23 virtual machines of [rush.md](2027-01-04-rush.md). Each row is one run, stopped when the
last score came, so these scores were checked by their teams and not against the clear. Lines divide the sets of machines, which differ by a fifth or so.
The hospitals' [own evaluator](2027-01-04-native-models.md) and faster arithmetic arrived between the second row and the third, so that step is not all ours.

| what had changed | offered, a second | p50, s | p99, s | a block, ms | a member's CPU for a score, s | its memory, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| nothing | 30 | 6.4 | 12.5 | 364 | 0.107 | 1,459 |
| standby, and gossip held back | 30 | 5.0 | 13.3 | 288 | 0.102 | 1,276 |
| | | | | | | |
| blocks run early, reports not pinned, and the others' work | 30 | 1.8 | 3.1 | 163 | 0.083 | 592 |
| the same | 36 | 2.9 | 4.3 | 198 | 0.077 | 710 |
| | | | | | | |
| less garbage, fewer syncs, less stepping in | 36 | 2.1 | 3.4 | 189 | 0.077 | 937 |
| the same | 40 | 4.1 | 6.2 | 233 | 0.073 | 1,110 |

[docs/performance.md](2027-01-05-performance.md#capacity) has the whole workloads.

## The slow seals

At 30 a second the hospitals' machines were up to 88% busy, a third of it in the kernel. A small hospital has one core, and held it for a time slot of 32 to 44 ms for each
model, of which 10 went to predicting and 17 to loading. That is full at 23 to 31 a second. One whose host took a tenth of its time fell 3.6 s behind, and a seal waits for it.
So at 24 a second any missed slot starts a queue that drains very slowly. We take that to be the slowdown, though we did not reproduce that very run. Without
a child process the slot is 11 to 16 ms, and such a queue is under 40 ms.

## Standby

A score needs nine members of twelve. Until now the other three put its reports last in their queue, which saved work only once their machines were full, and blocks were slow by then.

| option | why not, or why |
| --- | --- |
| Always leave a tally to nine | Every score would wait for the slowest of nine, and one slow member would delay three scores in four. |
| Hold the reports in memory until the tally is published | They would keep their hospital's credit, which is two reports with 988 hospitals. |
| Members announce their backlogs, and the three longest stand by | A member that lags also decides late, so it and the others would disagree at each change. Not built. |
| **A busy member stores them unread, and reads them back if the others are late** | Chosen. Reading back is the path that repair takes anyway. |

**The first try gained nothing.** Members stood by from half of their machine in use. One member's host took a quarter of its time, so the others stepped in for two tallies in three,
a second late and at more cost than if they had started at once. Now a member stands by only from three quarters, and not for 5 s after it was needed, unless it is full.
At 30 a second, ten of the twelve then left 17 to 26% of the tallies to others, and none stepped in. At 36, it was needed for one in nine of those.

## Blocks

**Gossip.** CometBFT passes every vote and block on over every link, though we [push](2027-01-04-desk.md) each from its author. Gossip now waits 0.4 s at each height, by when it is seldom needed.
In the first two rows, one member's duplicate block parts went from 2,317 to 37 and its duplicate votes from 12,609 to 205. What it sent on those links went from 144 MB to 27.
That needed one more thing. CometBFT drops a message for the next height, so a member that was a moment late would have needed the held gossip at every height. Those messages are now kept.

**Running a block early.** Between deciding a block and proposing the next, a member ran the block: 40 to 125 ms under load, most of it waiting for a core. It now does that during the
votes, and the step takes 5 to 13 ms at 30 a second. A block then takes 163 ms, of which 120 are three one-way trips. An execution trace also showed consensus waiting 20 ms in each block for its
own event bus, which had no buffer.

**No block came off the path.** We looked at each of the three, and built none.

| block | without it | why not |
| --- | --- | --- |
| saved | Hospitals start on a model that f+1 members have admitted. | They would run a model that has taken no quota, and a sample's coin is only for a saved tally. So it gains little with proofs, and breaks the authentication rule. |
| sealed | Members share as soon as they hold every hospital's report. | A second cohort could then be sealed after a restart or an absence, and the difference would show one hospital. |
| published | A receipt is the seal and t shares, which do prove the counts. | A team would hold a score that no leaderboard shows yet, so an answer could go back in time. It would save two blocks' time, about 0.33 s. |

## Memory and garbage

**Every report was kept until its tally was published.** A vouch's hash was a slice of an array inside the report's struct, and so kept the report, its parsed copy and its statement.
That was 360 MB of a live heap of 610, and grew with the queue: a member passed 2 GiB at 50 a second. Nothing but a heap profile under load showed it.

At 50 a second the collector then still took 12% of a member, against 4% at 30, since thousands of waiting teams make each collection far more costly. Reports are now parsed in place, their decoded points are
reused, and the room for garbage grows from 256 to 576 MiB while collecting takes over a quarter of a core. At 75 a second it went from 15% to 6%, for 300 MiB more.

Smaller things, none timed alone: the latest states remember what has been read from them; a group of reports is one write; and a report that a member does not vouch for is not synced,
where a member that lagged had synced each by itself, 13,000 times in 20 s. A closed pack is dropped from the kernel's cache. Writing 760 kB had cost 3.7 ms on those machines and 0.6 ms on ours, which we put
down to memory that the guest had never touched.

## Overload

Scores a second while the arrivals lasted, from the 20th second on:

| | peak | at 50 a second | at 75 |
| --- | --- | --- | --- |
| first machines: standby | 24.3 or more | 24.9 | |
| second: blocks run early | 33.6 or more | 31.7 | 30.4 |
| the same, with less garbage, and teams that turn to a near member | | | 29.1 |
| third: fewer syncs, less stepping in, long waits spread over all members | 38.5 | | 34.7 |

At twice its peak the system thus loses a tenth, and little of that is waste. Admitting, storing and watching a submission is by the profiles about 7% of a member's work on it, and is done on arrival, so twice the arrivals
take another 7%. Once they stopped, the last run scored 43 a second. Turning teams away would hide this, but being saved is what a team needs before a deadline.

**The closing runs did not repeat that.** They shared the hosts with three other sets of machines. The machine that plays the teams has 8 cores, and needs seven at 40 a second. In three runs of four
its host took 15 to 30% of it, and then the teams fell behind while the members did not. Its processor time for a score doubled, and in the first run it came to hold 27 GiB. We suspect that a client which is short of
cores takes that for slow members, and asks more of them. We did not find out.

| at `e8ca330`, in this order | scores a second that teams had | the members' queue | the teams' machine |
| --- | --- | --- | --- |
| `overload.json` | 17.4 | at most about 480, and empty 10 s after the arrivals | starved |
| the same, with that machine replaced | 33.9, and 44 after the arrivals | | 12% idle at the least |
| 40 a second | 29.8 | at most about 260, and falling | starved from the 50th second |
| 80 a second | 22.1 | 2,350 when the arrivals stopped | starved |

## Liars in consensus

The run with liars on random links had none that attacked consensus itself. `consensus.RandomLinksWithstandLiarsInConsensus` runs 19 real nodes. Three members each run two nodes with one key, which
propose different blocks and vote both ways, and three more take up links and send nothing. It passed 25 runs of 25 on two cores, and does not finish if gossip is switched off.
Under the race detector it found a race inside CometBFT, between a stop and its gossip of evidence. We never needed that gossip, and took it out.

Standby seldom starts in a small test. So we also built a member that stands by whenever it may, and ran six fresh seeds of `bench faults` on it. None broke a promise.

## Wrong guesses

- **That members were the only limit.** The small hospitals filled up at the same rate, and in the second row they were what held it back.
- **That fewer collections would lift throughput under overload.** They did not, by themselves. The time went to the four members nearest the teams, and to stepping in for those.
- **A faster library for signatures.** curve25519-voi checks one in 25 µs against 37. That is 2% of a member, and what counts as a signature would then rest on two libraries agreeing. Not taken.

## What is left

Checking reports and shares is 45% of a member at its peak, and tunnels and the kernel take a quarter of its machine. At 40 a second the one machine that plays all the teams is 90% busy too,
and the largest hospital's is at 70%. A member that lags by more than a few seconds adds nothing, since others redo its work.

## Earlier runs

These were in docs/performance.md until the runs at `e8ca330` took their place.

| workload | commit | p50, s | p99, s | target | a member: CPU for a score, s; MiB | promises broken |
| --- | --- | --- | --- | --- | --- | --- |
| `capacity.json`, 24 a second | `b4fa912` | 6.8 | **12.1** | 5 | **0.112**; 854 | **1**, since fixed |
| the same, on other machines | `a324ca1` | 2.9 | **16.0** | 5 | 0.098; 804 | 0 |
| `overload.json`, 50 a second | about `6464246` | 58 | 103 | | 0.124; 986 | 0 |

| workload | commit | p50, s | p99, s | target | coverage | a member, MiB | promises broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `wide.json` | just before `4eb6e5a` | 4.0 | 12.3 | 30 | 0.979 | 916 | 0 |
| `wide.json` | just before `b4fa912` | 3.6 | 8.5 | 15 | 0.979 | 808 | 0 |
| `wide-burst.json` | just before `b4fa912` | 5.8 | 30.5 | 45 | 0.955 | 863 | 0 |
| `wide-burst.json --seed 1801` | `a324ca1` | 4.8 | 22.4 | 45 | 0.929 | 809 | 0 |

One more run of `wide-burst.json`, between those and `e8ca330`, had a p99 of 16.4 s. We stopped it before its check against the clear.

| workload | commit | p50, s | p99, s | p99 of the last minute, s | coverage | a member: MiB; disk for a score |
| --- | --- | --- | --- | --- | --- | --- |
| `rush-faults.json` | `d181460` | 2.3 | 19.0 | 21.7 | 0.944 | 800; 733 kB |
| `rush-faults.json` | `d5e2326` | 2.1 | 14.2 | 18.2 | 0.948 | 728; 733 kB |
| `rush-faults.json` | `883454c` | 1.8 | 12.6 | 17.1 | 0.948 | 597; 730 kB |
| `rush-faults.json` | `b4fa912` | 1.4 | 3.8 | 5.7 | 0.944 | 556; 733 kB |
