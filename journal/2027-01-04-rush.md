# The rush, one bottleneck after another

> **Superseded in part.** Its figures are from before [streams with credit](2027-01-04-capacity.md) and [the proved rush](2027-01-04-proved-rush.md).

## The problem

The [baseline](2027-01-04-baseline.md) spent 15 CPU-seconds on a score, and the rush needs 11.7 scores a second from 128 cores. A whole
rush takes 25 minutes with its checks, so we worked on `workloads/peak.json`: the last minute's rate for 40 s, on 23 virtual
machines in three sites 80 ms apart. Its p99 is harsher than the rush's, of which the peak is a seventh. Each row is one run,
and runs of the same code differed by up to a factor of two near saturation, so only the large steps mean much.

| what had changed | p50, s | p99, s | what the stages and the nodes' metrics showed |
| --- | --- | --- | --- |
| [forked sandboxes](2027-01-04-sandbox.md), [our own trees](2027-01-04-forests.md) | 7.2 | 13.7 | 9.8 s of the p99 went before the seal. A block took 430 ms. |
| a model's size on the ledger, the nearest member for models, no pause after a block | 14.1 | 25.5 | Worse. Fetching fell from 300 ms to 16, and six small hospitals on 8 cores then queued for 2 s each: a report cost 114 ms of CPU. |
| [cheaper reports](2027-01-04-report-cost.md), [faster proving](2027-01-04-arithmetic.md), compressed blocks | 6.5 | 10.4 | A report cost 58 ms and hospitals had room. Now the members were the limit: a vouch took 900 ms to order, and 9 rounds of 126 timed out. |
| nothing that bears on it | 3.3 | 5.0 | One round timed out. So the system had two states at this load. |
| checking and models at a lower priority than consensus | 2.8 | 4.4 | No round timed out, and a vouch took 417 ms. |
| submissions to the nearest member | 3.2 | 5.7 | Worse, and taken out again. The same code without it gave 2.6 and 4.1, on other machines at the same time. |

[docs/performance.md](../docs/performance.md) has the figures of the whole workloads.

## What we learnt

**Hospitals could fetch only two models at once.** To bound its memory, a hospital set aside room for the largest model
before each fetch, because the ledger did not say how large this one was. On one machine a fetch takes no time. At 80 ms
that allowed about 13 a second. A submission now names its size.

**Blocks and bursts feed each other.** Every hospital learns of new work from the same block, so reports come in bursts
that fill all of a member's cores. Go has no priorities, so each of a vote's steps waits behind the checking. The block is
late, holds more submissions, and sets off a larger burst. The checker now has threads of its own at a lower priority in the
kernel, and so do the sandboxes.

**The pause after a block is for loopback.** It keeps members that are close together from spending their cores on tiny
blocks. At 80 ms it only adds to the wait, so a member measures its distance from a quorum when it starts, and pauses for what
is left of 150 ms.

**CometBFT sends a block over every link.** A member got about ten copies of each, and two thirds of a block is twelve members
naming the same hashes. A block's entries now travel as one compressed transaction. We have no run that isolates its effect.

## Wrong guesses

- **TCP's pacing.** We suspected that BBR held back bursts on links that are mostly quiet. Under load `ss` showed pacing rates of
  80 to 290 Mbit/s and round trips of 81 to 95 ms. It was the cores.
- **The nearest member.** A cold client pays three round trips to a far member, so we had it race eight and keep the first
  (`583fe66`). All the benchmark's teams sit in one site, as a deadline's might. Its four members then served every submission and
  receipt, and no quorum can do without one of them. Being saved got no quicker.
- **Signatures and proofs would be the cost.** With AVX-512, checking reports is under 40% of a member's time. The rest is spread
  over TLS and HTTP/2, syncs, shares and the collector, with no part above a tenth.

## Fetching the reports early

The p99 of fetching a receipt was about 1 s, for 800 KB on a cold link. Nine tenths of that are the reports, which the seal fixes a
block or two before the score.

| option | why not |
| --- | --- |
| One stream that sends the reports, and the rest once it is published | It saves a round trip. But a client cannot tell a slow ledger from a silent member, so an outage would have it fetch the reports from all twelve. |
| Fetch and also check them at the seal | The check takes 60 ms, and would need a second way through the verifier. |
| **Fetch them at the seal, by their hashes; check the whole receipt as before** | Chosen. A page has a known size, so a liar cannot dole them out. |

In the next whole rush, fetching took 28 ms at the median and 0.39 s at the p99, and the wait's p99 went from 3.1 to 3.0 s. That is
one run, which also had [fewer syncs](2027-01-04-syncs.md), and the change in the whole wait is within what runs differ by. The tail is now in being
saved (1.3 s) and sealed (1.2 s).

A later run, with [votes pushed to peers](2027-01-04-desk.md) and [receipts checked on several cores](2027-01-04-width.md), had a median of 1.3 s and a p99 of 2.1 s.
Each of the three entries was ordered 0.12 to 0.19 s sooner. Its machines were also faster, by 1.7 times at scoring in the clear, and we
have not told the two causes apart. The next section is from before all this.

## What stands in the way of 3 s

With almost no load a score takes 1.9 s at 80 ms. Three entries are ordered in a row, each in a block and a half on average, and
CometBFT needs four one-way trips for a block, where the protocol needs three: it offers a proposal only to a peer that it knows to
have finished the last height. Load then adds a second, and the tail another.

Not tried, in the order in which we would:

1. Send a hospital's reports to a member on one stream, several to a packet. Members spent a quarter of their time in the kernel.
2. Let hospitals start on a model once f+1 members vouch for it, and report once it is saved. That takes a block off the path,
   and needs a new argument for rule 11.

## Dead proposers

Each cost 0.6 s, and since a block adds at most 0.5 s to a timer, they also stretched the 10 s for which a silent hospital is
awaited. Members hear from each other every second, so they now give a proposer that has been silent for two only 10 ms.
With three of twelve in a row dead, on one shared machine, in three pairs of runs side by side:

| | p50, s | p99, s |
| --- | --- | --- |
| waiting for them | 2.28, 1.75, 1.68 | 4.98, 4.40, 4.78 |
| passing over them | 0.95, 1.06, 0.97 | 1.89, 1.76, 2.10 |
