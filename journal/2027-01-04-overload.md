# Lasting overload

> **Superseded in part.** Members now [grant credit for reports](2027-01-04-capacity.md). The window stays.

## The problem

`churn.json`, seed 9, on a machine with too few cores, ended with 218 of 459 scores pending, and nothing was saved in its last
100 s. The further behind the system fell, the less it did. It should hold steady at what the machine can do.

To see that in a minute, we took the faults out of that workload, sent 1.5 submissions a second for 150 s, and pinned all 52
nodes and the clients to 4 cores. A burst of 60 without reads showed that those can give about 0.5 scores a second. Every figure
here is from one run, on a shared 32-core machine whose other cores were busy.

| scored (and waiting) after | 30 s | 60 s | 90 s | 120 s | 150 s |
| --- | --- | --- | --- | --- | --- |
| before | 2 (45) | 4 (91) | 4 (133) | 4 (173) | 4 (215) |
| checking and models at the usual priority | 0 (44) | 0 (96) | 0 (125) | 0 (164) | stopped |
| slack, and a queue of at most 64 | 0 (47) | 5 (91) | 7 (131) | 8 (172) | 21 (201) |
| slack, and a window that starts 24 ahead | 0 (47) | 12 (83) | 26 (110) | 40 (138) | stopped |
| **slack, and a window that starts slowly** | 8 (39) | 20 (75) | 39 (98) | 61 (117) | 80 (140) |

Before, throughput was nil from 60 waiting on. Now it is 0.63, 0.73 and 0.63 a second in the last three half-minutes, while those
waiting go from 75 to 140.

## Two causes

**What has a fixed cost ran as often as it could, and went first.** A block, a vouch or a poll costs about the same however
little it carries. Twelve members sent over 100 vouches a second, for 18 reports. In a profile of the whole machine, checking
proofs had 6% and running models under 10%. Those two have a lower priority, so they got what was left.

**Quick hospitals ran ahead of the slowest.** With the first cause dealt with, members took 26 reports a second each, enough for
0.65 scores, and still nothing was sealed. The reports were for the wrong tallies. The kernel shares cores by thread, so the largest
hospital, with a quarter of the records, got no more than one with a hundredth: one of its runs took 38 s. The others kept up with
the arrivals, and each cheap run of theirs set off proving, sending and checking for a tally far down the queue.

## What we did

A member measures how long its checker's batches take against their time on a core. Above four times, for more than a moment, it
is *starved*. The checker runs at nearly the models' priority, so this shows what is left for useful work. While it is starved:

- **Slack.** It pauses after each block for an eighth of what tallies have waited already, up to 1 s, and spaces its vouches,
  batches and sendings in proportion. With a queue under 8 there is none.
- **The window.** It advises hospitals to start only on the oldest tallies: six, and as many as left the queue in the last 6 s. A
  hospital takes the furthest advice of the members that it follows, so a liar cannot hold it back, and it starts one more tally
  every quarter of the stall time regardless, so advice cannot make it absent. No rule of the ledger changed.
- **A bound.** At 128 tallies it tells a team that has one in the queue to try again in N s, and at 256 any team. Starved or not,
  a challenge has at most about 2,000. Members check that before they vouch, so a burst that arrives at once can pass it. A
  client that f+1 members have sent away asks no others, where it used to send its model to all twelve.

And at any load, less grows with the queue:

- A block wakes only the clients whose records it wrote. In the test, 30 clients who wake for every block look at the ledger 1,830
  times in 60 blocks. Now each looks when it starts, and then at most once a second. Progress such as "12 of 40 hospitals" is sent at most once a second, and a new stage at once.
- A member reviews 128 tallies a second, where it read every one four times a second.
- An entry that is slow to be ordered is sent again less and less often. A team's unused links close after 45 s, since each is pinged.

## Wrong guesses

- **The lower priority.** It was our suspect, and it does decide who goes hungry. But without it nothing at all was scored.
- **A short queue is enough.** Turning submissions away at 64 bounds how far hospitals run ahead, but they spent two minutes
  getting there, and a burst passes any such bound. It also refuses teams at a deadline whom we could as well save.
- **The window can wait for seals.** In `churn.json` on 8 cores it then stood still for each absent hospital. Slack made that worse: a
  block adds at most 0.5 s to a timer, so the 10 s took 26, and for 14 s of them up to 58% of the machine was idle. We stopped that run after
  200 s, with 43 waiting. The queue now leaves out a hospital that has been silent for two fifths of its time. It also leaves out
  held tallies, and finalists that wait for the rest of their final.
- **Asking for only the oldest tallies, in the ledger's rules.** Not built. Healthy hospitals would idle through every wait for an
  absent one, which costs the rush under faults most.

The bound at 128 and 256 has since gone, and reports now travel on credit: see [capacity](2027-01-04-capacity.md).

## The run that failed

`churn.json`, seed 9, unchanged, on 8 cores, just before `f01a214`: 459 of 459 scored, nothing wrong or lost, and no promise
broken. The machine was full whenever we looked, with up to 45 waiting at the half-minutes. The wait had a p50 of 18 s and a p99 of 44 s,
and reads a p99 of 1.0 s. A score cost 7.6 CPU-seconds, where 32 cores with room to spare spent 10.3 before. Coverage was 0.814, against 0.842
there, and one cohort had only 10 hospitals. We take that to be tallies that waited through two sets of absences, and did not check.
This is not the machine on which it failed, and we did not run the old code on these 8 cores.

Then five submissions a second for 80 s, on the same cores, which passes the bound. We stopped it before its history was checked.

| after | 30 s | 60 s | 90 s | 120 s | 150 s | 180 s |
| --- | --- | --- | --- | --- | --- | --- |
| waiting | 138 | 258 | 318 | 287 | 248 | 210 |
| scored in the last 30 s | 14 | 25 | 31 | 31 | 38 | 37 |

## What is left

- A starved consortium takes about 25 s to find a hospital absent, not 10, and serves teams in the ledger's order, without
  setting a busy one back. Those who are turned away are not let in oldest first.
- Each block, and each review, still goes through the numbers that hospitals owe. That is 40 numbers for each tally, and the bounds limit it.
- With nothing to score, twelve members and 100 reads a second used 1.8 of 4 cores. The profile is mostly waking and sleeping:
  CometBFT polls twice for each peer every 15 ms, and a read that shares no poll costs 22 messages. Sending one's own votes and
  proposals at once would let the polling be slow. [desk.md](2027-01-04-desk.md) tries that.
