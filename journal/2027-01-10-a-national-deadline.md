# A national deadline

## The question for many machines

`national.json` needs about 80 cores at its peak, and real delays between sites, so one machine can show only what its scores cost.
Where does the wait go on 250 hospitals, of which some are always away? Does the record hold when machines are really cut off, and lose power, at the peak?
And with the same changes, what does a whole rush on 40 hospitals now give, with IFMA and with AVX2 alone?

`wide-consortium.json` with proofs needs about 450 CPU-s for a score and 150 GB, so it does not fit on one machine either. Do 100 members keep every promise?

## The runs

Each ran once, and all but the last under the profiler. No count was wrong, and nothing was lost. *The cut* is 60 s at 1 a second, 45 s at 2 and 60 s at 4, with the file's kills. [A hundred members](2027-01-10-a-hundred-members.md) have their own entry.

| run | commit, seed | machines | p50; p99, s | CPU-s: a member's for a score; a hospital's; the clients' | of the records that were up |
| --- | --- | --- | --- | --- | --- |
| the cut | `1aa1781a`, 730001 | Zen 4; a third of one member stolen | 6.6; 24 | 0.92; 0.070; 1.4 | 99.2% |
| the cut | `becc9e02`, 730003 | Zen 4; 21% to 56% of five members stolen, and 36% of one hospitals' machine | 21; 46 | 0.97; 0.068; 1.6 | 98.7% |
| the rush's peak, with AVX2 alone everywhere | `becc9e02`, 712031 | the same | 23; 47 | 0.33; 0.139; 0.65 | 100% |
| all of `national.json` | `44d9f0c3`, 730005 | processors that have only AVX2; at most 7% stolen | 34; 79 | 1.75; 0.140; 2.6 | 94.3% |
| half of it, with real faults | `1d82e5cd`, 730006 | the same | 12; 117 | | 97.5% |

**The roofline is the machines.** At 4 a second with IFMA, members need 3.7 of their 4 cores, hospitals 67 of their 80, and the teams 5.6 of their 8, before the tunnels take a fifth. With AVX2 alone each needs about twice that, and the machines carry about 2 a second.
At 1 a second a typical score took 2 s on the first machines, and 3 to 4 on the last. Half of a member is proofs, so a p99 of 5 s needs fewer points in a report, or twice the cores.
The gains that five local cores showed between the two cuts did not show here. We cannot tell whether the hosts hid them.

**Real faults.** The run had 120 s at 1 a second, 120 s at 2 and 60 s at 4, since the disks that can lose power hold 8 GB. In its last minute, a member and one of the hospitals' ten machines lost power for 10 s. Then three members were cut off for 13 s,
and a site with four members and three such machines for 10 s. With 166 scores pending, all twelve members lost power. The history checker had the times, and found no promise broken. Every score was right.

**One ranking failed in the whole run.** It ended with 868 of 983 scores ranked apart, and only 54 made again. The second largest hospital was dead throughout, and the largest for two minutes. Seven dead hospitals made a score lack 25.
With their cells, the four that were gone cost 8.1% of the records. An epoch needs over 10%, so the base kept them, and any brief absence then made a score partial. Overload was not the cause: in virtual time the same draw leaves 686 of 793 apart.
The benchmark overstates it. It does not wait for second scores if a fault has no end, it revives the dead before it reads the boards, and it counts submissions where an epoch carries only teams' bests.

| on 12 draws in virtual time, of 9,406 scores | apart at the end | ten minutes later | time with 95% of the teams in one ranking |
| --- | --- | --- | --- |
| the rules of that run | 1,927 | 519 | 73% |
| an epoch once the gone cost a third of the tolerance, which took the half-year's coverage under 90% | 1,441 | 128 | 76% |
| drop the gone once over 5% of the teams wait | 1,051 | 94 | 80% |
| a first version of that, with second scores beside first ones, whose load is not modelled | 603 | 0 | 84% |
| that version with a tolerance of a fifth, which weakens promise 2102 | 145 | 0 | 94% |

The third was taken. Of the last two, the one puts second scores before new work on machines that are already full, and the other weakens a promise.
No choice of cells mends a score from which briefly absent hospitals alone take over a tenth.

**The base now drops the gone once teams wait.** Teams can bring that on, so it takes two of them at least, makes no patch, and needs the fund that a return needs.
It drops only what every score has lacked since, and each drop needs a hospital that is gone. A hospital that then returns can cost a second epoch, where it cost none.
A debtor can make teams wait too, and twice got its own debt restarted, against promise 2100: by the drop itself, and then by an epoch for latecomers that the drop had made worthwhile.
Each kept a rival unranked for 1 h 46 min with a patience of an hour. No epoch with a tolerance now restarts the debt of a hospital that the last base had.

**On new draws that gained far less,** since most of the rest is in the cells. A large hospital was split off with up to 32 of the smallest, and the absence of any of those later took it out too.
Among over 50 hospitals it now goes with the fewest others that leave out at most a tenth more records.

| 36 draws, of 28,316 scores | apart at the end, from seeds 730005; 750001; 770001 | ten minutes later | teams ranked at the end | draws with 95% of them | seed 730005 itself: apart; teams of 230 |
| --- | --- | --- | --- | --- | --- |
| before | 1,932; 1,645; 2,224 | 1,506 | 88.8% | 20 | 687; 64 |
| with the drop | 1,054; 1,561; 1,639 | 983 | 93.0% | 25 | 200; 212 |
| and the fewest others, as it is now | 1,170; 775; 1,071 | 332 | 95.9% | 26 | 336; 180 |
| the same, only in the place of over 8 | 1,175; 708; 1,017 | 278 | 96.3% | | |

So ten draws in 36 still end with no one ranking, and the cells' change makes the real run's own draw worse. It was chosen on these draws, and on the half-year among 250:

| seeds 1; 2 | coverage | in the last third | tallies for a submission | p99 to a rank |
| --- | --- | --- | --- | --- |
| before, and with the drop | 90.3%; 84.0% | 92.4%; 77.0% | 1.40; 1.43 | 4 h 26 min; 4 h 55 min |
| as it is now | 90.8%; 92.7% | 92.8%; 92.5% | 1.19; 1.26 | 19 min; 1 h 25 min |
| only in the place of over 8 | just under 90%; 92.1% | 92.3%; 91.4% | 1.28; 1.26 | 23 min; 2 h 26 min |

Among 1,000, seed 1 now gives 91.6%, 89.6%, 1.26 and 2 h 40 min, where `ac2edfac` gave 85.4%, 83.8%, 1.49 and 4 h 46 min. Nothing changes among 40. The benchmark now also gives `teams_ranked_share`, which counts teams' bests at the end of the load.

## The rush on 40 hospitals

The whole of `rush-template.json` ran once at `9fc3c111`, with seed 712033, on Zen 5 and under the profiler. We had laid out only its peak, and ran the whole when we saw which machines we had been given.
All 4,816 scores were right, with a p50 of 1.20 s, a p99 of 2.10 and a longest wait of 2.59. The readers lived, but **reads had a p99 of 1,203 ms, which is worse than version 3's 685, and we did not find why.**
Three things could do that: checks now run at the usual priority, a client has only eight reads of a board under way, and the readers' one machine may be full.

`burst-template.json`, seed 712003, gained 1.20 times over `0e21af06` by the medians, where `f992251e` had gained 1.45 with another seed. A member took 0.39 to 0.44 s for a score, and there 0.32 to 0.36. The two were not timed against each other, so that may be a loss.

## 1,000 nodes on one machine

`wide-eight.json`, seed 730101, in turn on 32 cores with AVX2 alone that ran nothing else.

| | `d62c38d0` | `c42895ef` |
| --- | --- | --- |
| CPU for a score, s | 444, 440, 316 | 189, 220, 232 |
| a member's; a hospital's | 12.3, 11.4, 9.7; 0.29, 0.30, 0.19 | 6.1, 7.1, 7.5; 0.11, 0.13, 0.14 |
| the median wait; the longest, s | 140, 125, 102; 143, 129, 104 | 47, 54, 49; 50, 58, 62 |
| runs that broke promise 7 | all | none |

The medians differ by two times, where the aim was four. The old benchmark began its meter after the clock, and so lost some of a burst's CPU, which favours it. The median wait is still nearly the longest.

## What the benchmark got wrong

- **Its readers ran out of memory.** A score takes 15 kB in each of 16 readers, which is 1.2 GB by the end of a rush. Beyond that, each read of a board fetched and held every row that was new when it began, so reads that piled up cost more the longer they waited.
  A client now has at most eight under way for a board, and the others share a later answer. That cause is known from reading.
- **A hospital was held to its mean share of a machine,** which for the largest with one core was 90% of that core. It was last in a quarter of all scores. It may now use twice its share, so runs after `a0134462` are not like those before.
- **Promise 20's new formula** let 30 pending scores take 14 minutes, since the best minute of a light load says nothing of the capacity. A queue of up to 100 again gets one minute.

Passing over a [killed hospital](2027-01-10-a-killed-hospital.md) had no bound on the splits that it spent: forty restarts among 60 hospitals used them all. They now count as a miss's do, up to half. The figures in that entry are from before this.

## Failed once

In a whole run of the tests at `9200a18b`, under a load of about 130 on 32 cores, a hospital had not stopped 60 s after its members were all recovered from backups (`TestAHospitalCanJoinANewChallengeAfterADisaster`). Its logs were not kept, and 24 further runs passed.
In the same run, `TestARunTakesTheSameTimeAndMemoryOnAnySides` measured 191 ms against 62, where it allows three times. Neither cause is shown, but the first is likely to be [F3901](bugs/F3901-a-late-block-voids-a-signed-plan.md).
