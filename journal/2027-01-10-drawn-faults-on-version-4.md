# Drawn faults on version 4

## The problem
The drawn workloads had not run on version 4's last code. `make test-faults` ran at a49e36b8 with 27 saved workloads and ten fresh seeds.
**Of the 37, 31 held and six failed.** None of the 35 that reached a verdict had a wrong score or lost one. No workload, limit or seed was changed.

They ran two at a time, on six cores of a machine whose load was 60 to 560. Other work used the same cores and the same disk.
Three saved workloads with 22 members, 3580541801, 3906401151 and 693371810, were not part of this run.

| | held |
| --- | --- |
| saved, 23 of 27 | 1017353016, 109, 1147650428, 122137497, 1285441611, 13, 1532653565, 1582013114, 16, 17, 176068762, 18, 19, 1913031806, 2182352220, 2204918485, 2216913147, 25223875, 3625771877, 4038316208, 483821205, 630471701, 925411982 |
| fresh, 8 of 10 | 2028936576, 2679337963, 2165929575 and 3896334918 with 4 members; 838481723 and 155192035 with 7; 1271106860 and 1581498008 with 12 |

## The six that failed
A second run was at the same commit, by itself, on the same shared cores. The two fresh seeds are now saved.

| workload | members | first run | cause | second run |
| --- | --- | --- | --- | --- |
| 3409677022 | 7 | a job unfinished | a stalled disk; the job ended 56 s after the clock stopped | held |
| 3859658402 | 12 | no verdict: the player was killed | a signal from outside the run, whose sender is not known | **failed:** promises 7 and 20, 40 pending, a job unfinished |
| 664904609 | 7 | promise 20, 2 pending | large models filled a hospital's line, after an outage that was played too long | not run |
| 761275014 | 12 | promise 7 | five disks were lost at once, and a kill voided the recovery's plan | not run |
| 188837614, fresh, `--changing` | 5 | promises 7, 20 and 480, 45 pending | kills came up to 40 s late, and two disks were lost at once | not run |
| 2826994265, fresh, `--derail` | 22 | no verdict: no block for 150 s, and the player ran out of files | the relays were starved; the folders alone cannot rule out a stall in consensus | **failed** in the same way |

No fault of the product was shown.

## On a quiet machine
The last five, and the three with 22 members that had been left out, then ran once each at 131b908b. Those with 22 members had 28 cores, and the others 14. The remaining cores, and the disk, had only a few small tests.
**All eight held.** So the stall of 2826994265 does not come where the relays have cores. The races in 761275014 and 188837614 can still be lost on any machine, and one pass does not rule them out.

## The failures, one by one

The nodes log little, so most of what follows was read from their folders: the blocks, each tally's times, and the log of votes. The player's `memory.json` has each fault's real times.
Times are seconds of the run's clock.

### 3409677022 was slow, and never stuck
The clock stopped at 109 s, in round 3 of 20. The ledger went on, and published round 20 at 165 s. Every round had all 12 hospitals.

| seconds | a block took | a round took |
| --- | --- | --- |
| until 4 | 0.11 to 0.45 s, but for the pause of all members | |
| 4 to 128 | 2.8 to 19.5 s, even an empty one after the last fault | 11 to 43 s |
| from 140 | 0.2 to 1.0 s | 1.2 to 2.7 s |

The nodes do not log their syncs, but two other writers show the disk. The player's durable write of one word, which tells a node to lie, took 1.5 to 3.3 s, against under 0.01 s at 2 s.
The neighbouring run took 108 s to make and write its 60 small models, from 4 s to 112 s of this clock. That step took 2 s or less in most runs before.

In the second run the median sync was at most 21 ms. The job ended, at 4.1 s a round, and nothing was waiting 21.6 s after the last fault.

### 3859658402 was killed from outside
The player died of SIGKILL at 31 s. An unrelated scenario of the outside check died of SIGKILL in the same second, and a third run was being stopped by hand in that minute. That command was not recorded. The kernel had killed nothing for memory.

The first guess was a signal to a process id that had been reaped and used again, since ids came round within minutes. So the code that sends signals was read.

| who | how it signals | after the reaping? |
| --- | --- | --- |
| the product | only through `os.Process`, whose handle outlives the id | never |
| the lab's `local.Node`, and the outside check | by the group's id, while the process is listed as running | only in the moment between the reaping and the note of it |
| two tests of package `sandbox` | by id, as they ended | yes, by seconds; they now hold a handle |

None of these explains it. The player had had its id for about a minute, and a stale id would not hit two runs at once.

The second run was starved. Its processes used about 190 s of CPU while the clock ran for 104 s, on six cores that were 98% busy, and the median sync took 0.1 to 0.4 s for half a minute.
Kills took up to 29 s, so the last fault ended at 82 s. The three members without disks then took 21 to 55 s to fetch their blobs. The ledger kept moving, and by 168 s it had ended every tally, and the job.

### 664904609 has no time to spare
Eight models of 9 MiB must cross each hospital's 10 Mbit/s. Hospital-01, which is rolled back, reported on one every 7.8 to 7.9 s with no gap, so its line was full. The eight take it 63 s, and the clock stops at 106.5 s.
It was ready only at 54 s, and the last score came at 120 s. The other hospitals were one model ahead, and would have missed the limit too.

The outage of all members is drawn from 24.5 to 28 s. Its kills took 7 s, and the player then made a durable note of each, one after another, at about a second each. So the last member was started at 41.5 s, and the next block came at 52.5 s.
Why no hospital's report on the first model, saved at 14.6 s, was vouched for before the outage is not shown. [Version 3](2027-01-09-drawn-faults-on-version-3.md) failed this workload once, and held it with 5 s to spare.

### 761275014 lost a race by 60 ms
Five of 12 members are rolled back within 2 s, so the ledger stopped, as it must ([K15](bugs/K15-disks-lost-one-after-another.md)).
The ninth operator signed at 9.56 s, but the drawn kill of a signer had begun at 9.50 s, and its restart voided the plan. Two more members were then wiped, until 29.5 s. The operators sign only a plan that leaves nobody out.
Nine seconds after those two were back the members were up, and all 55 scores came within 17 s more.

The checker counts from 5.7 s, since it [takes a disk for healed](2027-01-08-why-drawn-runs-failed.md) after a second in which all are up. At most seven members could vote in that time. The checker is unchanged.

### 188837614 was not played as drawn
Its processes used about 0.8 of a core, beside the next run, on cores that were 97 to 100% busy. Kills took 13 to 40 s, and the last fault ended at 76 s, where it is drawn to end at 41 s.
The wipes of two of the five members came to overlap, so a recovery was needed. They are drawn only half a second apart, so a quiet machine may need one too.
All members said so by 88 s, the operators signed at 98 s, and the clock stopped at 101 s. The change of members ended at 118 s, and every tally by 141 s.

### 2826994265 starved its relays
Seven of 22 members attack consensus from 1 to 20 s. No block was decided once they had begun. By 22 s, 20 members had cast the vote of skip round 13, of which 15 would have taken anyone further. Nobody voted after 24 s.

All traffic passes through relays in the player, and the logs of votes show those falling behind:

| an honest vote cast at | median time to a peer, of those that came | had not come when the peer's log ends |
| --- | --- | --- |
| 2 to 8 s | 0.9 to 1.6 s | 0 of 1,092 |
| 8 to 14 s | 0.9 to 2.3 s | 169 of 798 |
| 14 to 20 s | 3.4 to 5.1 s | 257 of 302 |

The log of votes is stored only with a member's own vote, so it says nothing of what came later. One kill took 101 s, and the player then reached its limit of 20,000 files.

The second run was watched. Its members and player got about 1.5 of the six cores, and the player a third of one. From the attack on, 1.8 to 12 MiB lay unread at the player's sockets, and at most 1.2 MiB at all members' together.
Six blocks were decided, one of them in round 7, so after a skip round. At 101 s members were in round 1 of the next, which was not decided in the 98 s that followed, and the player ran out of files again.

That points to the relays. But a relay and a stuck consensus look alike from the folders, so only the run on enough cores could tell.

## What the lab still does badly on a busy machine
Both make faults longer than drawn, while the clock stops at the drawn time. Neither was changed: the relays share the starved player, so a fix could not have been tried fairly.
- A kill, and the end of a restart, wait for the meter's look at the machine, which [X1120](bugs/X1120-kills-that-queued-for-the-meter.md) did not bound. That the time of the slow kills went there is an inference.
- A fault cannot end until the player has made a durable note of its start, and those notes are made one at a time.
