# The tail on one machine

> **Superseded in part.** Its figures are from before [ordinary models left the sandbox](2027-01-04-native-models.md).

## The problem

`desk.json` must have a p99 of 4 s on 32 cores, and its runs fell on both sides of that. Its last phase sends 3.5 submissions
a second, and a score costs about 7 CPU-seconds, so the machine is three quarters full before any clump of arrivals.

A member's profile is flat: 37% checking reports, 7% opening, 8% running consensus and about 8% its gossip, and nothing else
above 7%. So we looked first at the order of work, and at what is done more often than it need be.

## What we tried

Three changes were timed together, in alternating runs on an idle machine without IFMA. Each run is the last phase's rate for
30 s, which draws other arrivals than `desk.json` does. The steps' times are means at one node.

| | before, `eb45ef7` | all three, `41b1d46` |
| --- | --- | --- |
| p50, s | 1.33, 1.30, 1.16 | 1.17, 1.21, 1.40 |
| p99, s | 2.53, 2.44, 2.45 | 2.36, 2.43, 2.51 |
| CPU for a score, s | 6.7, 6.7, 6.5 | 6.7, 6.8, 7.0 |
| read p99, ms | 124, 109, 104 | 135, 137, 162 |
| ordering a vouch, ms | 169, 168, 165 | 137, 140, 150 |
| until saved, p50, ms | 218, 213, 211 | 176, 183, 194 |
| from sealed until published, p50, ms | 190, 192, 193 | 165, 172, 173 |
| the largest hospital's queue and run, ms | 288, 291, 282 | 310, 339, 344 |
| a member's batches, for about 4,050 reports | 379, 370, 389 | 340, 338, 333 |

The host held the machine's cores back for 2, 6 and 12 core-seconds in the runs on the right, and for about 1 in the others.

**Pushing votes and proposals (kept).** CometBFT finds a new vote by polling, twice for each peer, and offers a proposal only to
a peer that has said that it is at that height. A member now sends its own at once, from the call that has just synced them, so
nothing leaves earlier than it may. Gossip is not told, and so still makes up for a push that is lost or early. It polls every
60 ms, where it was 5 to 15. An entry is ordered 15 to 40 ms sooner, and neither other change bears on that. We expected a
twentieth of a member's CPU too, and saw none. Between distant members it should save a one-way trip for each block, which these
runs cannot show.

**All its cores for each run (`1e288de`, taken back).** A busy hospital gives each run one core, and we thought that the largest
one's forests then made the tail. With the cores that bring a run down to 50 ms, runs were hardly shorter and waited 60 ms more.

**Batches that follow a tally (`9169bb5`, taken back).** A report waited up to 150 ms for a batch of 12, unless it was its
tally's last. From an older profile we had reckoned that batches held three reports. They held eleven already.

**Sharing polls between reads (not built).** A member has 8 reads a second, and a poll takes 4 ms, so reads could share one only
by waiting a tenth of a second. We reckoned all polls at under 1% of the machine.

## What is left

The order of work was the wrong suspect, and the margin is thin because the cores are nearly full:

- **The seed matters.** With the file's own seed the p99 was 3.6 to 7.2 s in nine runs of three earlier commits. With seed 417 it is
  2.3 to 2.7 s. At `9c75cb3` the file's seed gave 4.30, 3.20 and 3.27 s, alternating with 4.79, 4.32 and 3.75 s at `164fc02`. The run that
  missed had lost 27 core-seconds to the host, and the other two 6 and 2.
- **So does the host.** Both runs above 5 s lost about 205 core-seconds to other tenants. The one that lost 6 had 3.9 s.
- A run at the largest hospital takes 280 ms of a wait, and one at a small hospital 70. Hospitals do not share a machine in real use.
- The largest known savings each cost something else: square roots sent beside a report ([arithmetic.md](2027-01-04-arithmetic.md)), a second
  executable for the sandbox ([report-cost.md](2027-01-04-report-cost.md)), and the runtime's trial of each forest ([forests.md](2027-01-04-forests.md)).
