# The rush on the shipped defaults

## The problem

At `821eeec`, `rush-default.json` on the target's 23 machines had a p50 of 2.9 s and a p99 of 71 s. The system carried about 7 scores a second, and the rush peaks at 11.7.
No profile was taken.

## What only many machines can say

The peak needs about 100 cores, so on 32 every party waits for the same processors, and no party's own limit shows. The questions for the target's machines are:

1. At 11.7 a second, which party is short of what: members' cores, their flow control, the largest hospital, or the teams' machine?
2. After each batch of changes, where has that limit moved?
3. On the final code, what are the waits of the whole rush, with and without faults?

The first two use the rush's last two phases, cut to a minute each, with profiles.

## The peak, as the limit moved

Each row is one run of 20 s at 3.3 a second, 40 s at 7.1 and 60 s at 11.7, under the profiler, with IFMA. Every score was right and proved. The host took up to 43% of single machines for tens of seconds.

| commit | new in it | p50, s | p99, s | read p99, ms | CPU for a score: a member's; the clients'; in all, s | the limit |
| --- | --- | --- | --- | --- | --- | --- |
| `4aee55e5` | one toss for a block, room for reports, receipts at the seal, cheaper trees | 2.20 | 9.33 | 2,139 | 0.222; 0.437; 6.40 | the teams' machine |
| `ee85da11` | starts on offers, the new proof, reads in one call, vouches for lists, readers on a machine of their own | 1.35 | 2.88 | 231 | 0.213; 0.264; 5.30 | members, at 60% to 85% |

In the first run the scores were on the board with a p99 of 4.2 s, and the rest of the wait was 300 teams and 500 reads a second on one machine of 8 cores. A quarter of that machine's time
went on certificates' signatures. Real teams share no machine with readers, so the benchmark can now give those their own.

At `ee85da11`, `capacity-default.json` had a p50 of 7.6 s and a p99 of 11.4 s: members ran out of cores at about 17 scores a second. That run was ended before its counts were compared.

## Fragments or whole reports

[Fragments](2027-01-08-reports-in-fragments.md) spare hospitals' lines and cost members' cores. Each pair of runs had the same machines, code and seed.

| | the peak, `ecdf78f8`: p50; p99, s | a member, s | 18 a second, `da525bb4`: p50; p99, s | a member, s | the largest hospital sends, MB |
| --- | --- | --- | --- | --- | --- |
| fragments | 1.40; 3.08 | 0.207 | 13.8; 20.0 | 0.164 | 0.14 |
| whole | 1.22; 2.63 | 0.187 | 2.63; 8.84 | 0.147 | 1.19 |

Fragments are the default, although whole reports would meet the target for capacity. Whole reports need over 100 Mbit/s of the largest hospital at the peak, and a member
can add a core more easily than a hospital can widen its line. A threshold on size gives neither, since every report has 35 to 80 kB.

## Whole runs

[The performance page](../docs/performance.md) has their figures. These are all that were made.

| workload | commit | seed | machines | p50; p99, s |
| --- | --- | --- | --- | --- |
| the rush with faults, under the profiler | `7f4ed048` | 5104 | A | 1.26; 5.49, with coverage 0.931 |
| the rush | `da525bb4` | 61207 | A | 1.16; 2.21 |
| the rush, with 50 Mbit/s for each hospital on a machine | `da525bb4` | 61207 | C | 1.24; 5.10 |
| the surge | `da525bb4` | 61209 | B | 31.2; 53.0 |
| the rush | `7440220e` | 61211 | C | 1.26; 2.76 |
| the rush on 50 Mbit/s | `7440220e` | 61211 | A | none: the teams' machine was lost |
| the rush with faults | `7440220e` | 61210 | B | 1.43; 207, and not compared |
| the rush with faults | `ac93060b` | 61210 | B, and two of A | 1.32; 26.3 |

In the last minute of the third, the host took 31% to 39% of the largest hospital's machine for 30 s, and that machine was then full. So that run does not show what the line costs.
It also took up to half of the readers' machine in C, where reads missed their target in both runs.

In the run of 207 s, two members' machines were lost besides the workload's own faults, probably taken back by their host. Four members were then down from 760 to 900 s, and the ledger rightly waited for just that time.
It scored the backlog in 110 s more.

In its repeat, the queue grew from 20 to 260 in the last minute. Three members were at fault, so every report needed each of the other nine, and from 870 s the host took half of one of those, which was then full.
Fragments leave members less slack, and make each depend on the others. One run cannot say how much of the miss is theirs.

## The misses

| target | measured | roofline | the limit now | tried |
| --- | --- | --- | --- | --- |
| a member, 0.16 s | 0.223 | 28 ms for proofs | Proofs take about 90 ms. About 60 ms is blocks and reads, which cost the same at any rate: at 18 a second a score takes 0.164 | [a member's CPU](2027-01-08-a-members-cpu.md), [one coin](2027-01-08-one-coin-for-a-block.md), [blocks](2027-01-08-a-blocks-roofline.md) |
| in all, 5 s | 5.27 | 0.34 s for members' proofs, and about 1 s for hospitals' | Members take 2.7 s, hospitals 2.3 and clients 0.3. The members' miss alone is 0.76 | the same, and [the prover](2027-01-08-faster-prover.md) |
| 18 a second, 10 s | 20 | 4 cores at 0.164 s give 24 a second | Members are full at 16, since tunnels and the host take over a core. Fragments cost a tenth | whole reports, above |
| the burst, twice | 1.35, 1.52, and 1.89 on a busy host | 32 cores at 13 s give 8,900 an hour, and it had 8,400 | All cores are full. Without IFMA, hospitals take 6.8 s and members 5.7, mostly in curve arithmetic | [pads](2027-01-08-pads.md), and the prover |

All four now need fewer points in a report. Sharing randomness under four keys would save 11% to 19% of its bytes, and is not built.

## Setting up 30 challenges

`standing.json` invites 3,000 teams to each of 30 challenges. With one entry for each, and a tenth of its records, that took 121 s under a load of 150. With lists of 24 it took 91 s under a load of 250.
Those are single runs. Lists of 128 hung, because the read that confirms them passed the limit of 1 KiB on a request.

## Three members at fault, at the peak

The question for the target's machines: what do the other nine spend on the faults themselves, and what else makes the slowest of them fall behind?

The workload was 15 s at 3.3 a second, 25 s at 7.1 and 60 s at 11.7. From 20 s the proposer was dead, one member paused and one cheating, and two hospitals were cut off from 50 to 90 s.
That is harsher than `rush-default-faults.json`, where the cut is at the very end. Every score was right in every run.

The faults themselves cost little: a false share has the others checked twice, which is 1% of a member. But the slowest member got only one core for its checks, and three things then showed.

1. Three hospitals left the cohort with the two that were cut off. To take their reports out of its sum, a member checked their proofs of inference again, behind its whole queue.
2. A report that was sealed while it waited for a core still had that proof checked.
3. Fragments double a member's traffic, and the tunnels' work with it.

`35ec4a66` answered all three. For the third, hospitals sent whole reports while a needed member said that it was behind, in up to half of their line, which they timed with echoes.

| machines | code | p50; p99, s | from the seal to the receipt, p99, s | a member, s | the largest hospital sends, MB |
| --- | --- | --- | --- | --- | --- |
| D, whose host took a quarter of two members | `57e8cb1d` | 6.96; 14.1 | 7.6 | 0.193 | 0.12 |
| E | before | 2.15; 7.80 | 4.0 | 0.176 | 0.12 |
| E | all three | 1.91; 8.54 | 1.1 | 0.168 | 0.81 |
| E, with 30% of two members' machines taken on purpose | before | 2.81; 8.88 | | | |
| the same | all three | 4.43; 10.6 | 3.1 | 0.160 | 0.91 |
| E, 80 s at 18 a second with no faults | all three | 11.6; 22.8 | 0.9 | 0.165 | 1.13 |

These are single runs. After the second machines' first run we took the third change for a large gain, by comparing it with D. The old code on the same machines showed that the gain was the machines'.
**Whole reports on demand won no pair, for seven times the hospitals' bytes, so they were taken back.** The first two changes only remove work, and stay. They were not run alone.

A member could also skip a proof of inference once six others had vouched for it, which would save the slowest 30%. It was not built: six liars could then pass a false proof, and we promise that it takes nine.

## With provers in child processes

The question for the target's machines: do the rush, its faults and 1,000 nodes hold on the code that has workers, changes of size and withdrawals? Every score was right, and no promise was broken.

| workload | commit | seed | machines | p50; p99, s |
| --- | --- | --- | --- | --- |
| the rush | `58045c2a` | 71501 | F | 1.23; 3.51 |
| the rush, with 50 Mbit/s for each hospital on a machine | `58045c2a` | 71501 | H | 1.20; 2.98 |
| the rush | `e900cc5a` | 71501 | H | 1.21; 2.29 |
| the rush with faults | `58045c2a` | 71502 | G | 1.33; 6.96, with coverage 0.967 |
| `wide-default.json` | `e900cc5a` | 71503 | F | 4.26; 17.7, with 187 CPU-s a score |

Of the first run's fifty longest waits, 49 came between 877 and 890 s, for every kind of model. No hospital's machine was half full, and members were at up to 82%, with 8% to 18% more taken by the host on several.
So the target holds only while members keep about a quarter of their four cores spare. The third run was made to compare with the second on the same machines. It was 0.7 s faster, but the host took
up to 41% of a member in the second, so we still cannot say what the narrow line costs.

In the run with faults one hospital sent 0.62 MB a score. We did not look which; the benchmark's lying hospitals send whole reports.

## A member's work beside the proofs

The question for the target's machines: on what does a member spend the 135 ms of a score that are not proofs? One machine cannot carry the rate, and its members share caches and have no distance between them,
so their batches and wake-ups differ. The run is 60 s at 3.3 a second, 40 s at 7.1 and 30 s at 11.7, under the profiler.

Two more questions follow from it: between the save and the seal, whom does a slow score wait for? And what do huge pages and a profile-guided build each gain a member?

At `f6244c59` a member took 0.228 s under the profiler. Checks were 40% of that, passing on and joining fragments 8%, decryption 5%, peers' other messages 6%, the scheduler 5%, storing evidence 4%, and the rules 3%.
Little was computation: most was waiting for memory, since a score leaves 27 MB of garbage. The table's shares are of a member's CPU, and come from single runs.

| change | by itself | verdict |
| --- | --- | --- |
| huge pages, here set for the whole machine | 6%, taking the time of adding points as the yardstick; quiet hospitals' machines were about 7% less busy | kept, as a request by members and large provers |
| `0dacbf0f`: evidence leaves the kernel's cache after 15 s, so that its pages are used again | writing it went from 2.6% to 1.5% | kept |
| `a70d2ffe`: fragments gather for 25 ms and not 10, and are rebuilt in place | their streams and the scheduler went from 11.6% to 10.1%, at a higher mean rate; rebuilding gained nothing | kept |
| three smaller savings, up to `68e97e46` | 0.5% together, by the first profile | kept |
| a profile-guided build, on six members and then on the other six | 0.4% slower | not kept |
| `ccd0df1b`: grow a request's stack while it is empty | 0.3% | taken back, as too little for a trick |
| `44e5ba46`: a tally's last reports pass later tallies', on six members and then on the other six | from the last report until all were checked, 128 ms with it and 90 without; the machines differed by more | taken back |

**A slow score waits for one hospital.** Each member logged when it got and checked every report. These are means in ms at 11.7 a second, in the run with huge pages.

| | the fastest quarter | the slowest twentieth |
| --- | --- | --- |
| from the save until the middle report has come | 330 | 476 |
| then until the last has | 94 | 848 |
| then until nine members have checked and stored all | 39 | 301 |
| then until the seal | 253 | 326 |

The same hospital was last in over half of the slow scores. The host took a third of the third largest's machine, and that hospital's steps took nearly twice as long as those of the second largest.
We had blamed members alone for the slowest 1%. Any three of those may be slow, but no hospital may, so with forty of them some machine's bad moment nearly always sets the tail.

## One machine at scale

The question for a machine that nothing else uses, with IFMA: what do `network-250.json` and `standing.json` give on the code with halved proofs? Their targets are for such a machine, and ours is shared.

| run | commit | seed | result |
| --- | --- | --- | --- |
| `network-250.json` | `4b2d501b` | 82001 | p50 1.87 s, p99 10.5, a member 1.79 s, a receipt 7.7 MB. Small hospitals then halved their answers too |
| the same | `ac08a4eb` | 82004 | 1.56, 7.74, 1.87 and 9.1. So the shorter receipt cost more in waiting than it was worth, if the seeds do not explain it |
| `standing.json` | `4b2d501b` | 82002 | none: the machine's 24 GB of disk filled |
| the same, with its data in memory | `4b2d501b` | 82002 | p99 2.10 s, and not compared: we deleted its folder by mistake while that was under way |
| the same, with swap too | `ac08a4eb` | 82003 | ready in 59 s, p99 3.04, every score right and no promise broken. Its data reached 36 GiB |
| `make bench-age SCORES=500000` | `ac08a4eb` | | a lost disk took 31.6 and 30.5 s |
| `make bench-cores` | `ac08a4eb` | | 30.3 scores a second on 4 cores, and 60.1 on 16 |
| the same, with up to sixteen threads that check and not eight | | | 40.8 and 70.0. Only seven cores were busy in both, so that limit was put back. The timed part lasts under 2 s, and we did not find what else holds it |

## With leases and halved proofs

The question for the target's machines: do the rush and its faults hold on this code, and what does a line of 50 Mbit/s cost? Machines have differed by more than any line, so two sets each run the rush both ways.
A hospitals' machine then has 50 Mbit/s each way for each hospital on it.

All of these machines had processors of AMD's family 25. A score's floor took 0.29 CPU-s on them, against 0.18 on those of the profiles above.

| workload | commit | seed | machines | p50; p99, s | |
| --- | --- | --- | --- | --- | --- |
| the rush | `e0d03a30` | 83001 | I | 2.29; 11.5 | The host took 55%, 35% and 20% of three members, and a fourth was 80% busy from the start |
| the rush | `e0d03a30` | 83002 | J | 3.94; 55.5 | It took half of a hospitals' machine, and of a member. Ended before its counts were compared |
| the rush with faults | `e0d03a30` | 83003 | K | 1.92; 32.6 | Coverage was 0.982. It took up to 45% of a member that was needed |
| 25 s at 3.3 a second | `e0d03a30`, then `f6244c59` | 5 | J | 2.22; 5.32, then 3.56; 8.73 | The second was not compared |
| 95 s, ending at 11.7 a second | the same two | 83005 | L | 4.17; 7.96, then 10.1; 20.0 | Likewise |

We first took the whole runs for a regression, most likely from receipts in pieces. The two pairs say otherwise, though each is one run, in the same order.
The runs on 50 Mbit/s were given up, since no line's cost could show beside such machines. So today's code has not been timed on the kind that met the target.
What does show is how little slack there is: on processors 1.6 times slower, one starved hospital or a fourth slow member costs tens of seconds.

`wide-default.json` ran on one machine of 32 cores at `e0d03a30`, with seed 83006. Every score was right, but ten were still pending 60 s after the last fault, which breaks promise 20. The performance page has its figures.

`burst.json`, cut to 250, gave 18,254 to 19,461 scores an hour at `198a5888`, against 20,121 to 21,739 at `e900cc5a`. Those were not timed in turn, but the baseline's median hardly moved.
A hospital's CPU for an unproved report rose from 0.061 s to 0.082. Admission in a child process is the likely cause, and was not profiled.

## Packets, and spare members

Two questions for the target's machines. At the peak a fifth of a member's machine goes on its own networking, which one machine does not show: which connections send those packets?
And a seal needs nine vouches of twelve: do members carry more if three of them, in turn, put a tally's checks behind others? One machine cannot say, since there a member's saving is another's gain.

The *ramp* is 15 s at 3.3 a second, 45 s at 11.7 and 45 s at 18, with seed 91001. All these runs had machines M, of the faster kind, in this order. Those marked * were ended before their counts were compared. The others were right.

| workload | commit | p50; p99, s | the most that the host took of a hospitals' machine |
| --- | --- | --- | --- |
| the ramp | `07b9117b` | 1.90; 5.06 | 21% |
| the ramp with spares | `4a306794` | 3.36; 9.12 | 40% |
| the same* | | 3.73; 11.05 | 46% |
| the ramp*, under the profiler | `07b9117b` | 2.10; 5.16 | 25% |
| its first minute, on 50 Mbit/s | `07b9117b` | 1.73; 3.27 | 46% |
| the rush with faults, seed 91002 | `07b9117b` | 1.30; 5.47, with coverage 0.980 | |
| the ramp*, under the profiler | `1933b9ce` | 1.49; 2.76 | 30% |
| 150 s at 11.7, on 50 Mbit/s for every other 25 s | `1933b9ce` | 1.22; 1.83 on the narrow line, and 1.20; 2.05 off it | 38% |

The rows of `07b9117b` ran the build with spares, switched off.

**Spares lost.** A member took 0.158 s for a score with them and 0.155 without, so hardly a check was saved: the queue was at the hospitals. The longer waits are probably the host's.

**The packets are fragments, and their cost is their bytes.** At 11.7 a second a member sends 20 MB/s of those, in 550 packets, against 1.5 MB/s of gossip and consensus in 1,400. Nothing was changed.

**A line's cost shows only when it is switched within one run.** The fifth row, beside the first, suggested half a second. Switched, the median differs by 0.02 s.

**Busy teams made the tail.** Behind a hospital's backlog of 5 to 7 s, every wait over 8 s belonged to a team that had sent several models. Each task of a team set its next one back by a second, which is the longest that an ordinary proof may take.
Most take a twentieth of that. Since `35144b54` a task weighs twice its expected work. That was not timed alone: the last rows also have a faster prover and shorter proofs.

## With the faster prover and one sumcheck

The question for the target's machines: what do the whole rush, the rush on 50 Mbit/s and the rush with faults give on this code? The first two share one set of machines, and the third has another.
That set then says whether `capacity-default.json` and `surge-default.json` meet their targets.

Both sets were of the faster kind, and ran `d9b9e811`. Every score was right and no promise broke, except that the last run was ended before its counts were compared.

| workload | seed | machines | p50; p99, s | |
| --- | --- | --- | --- | --- |
| the rush | 92001 | N | 1.15; 2.53 | The host took half of one member throughout the last minutes |
| the rush, with at most 50 Mbit/s for each hospital on a machine | 92001 | N | 1.19; 2.05 | |
| the rush with faults | 92002 | O | 1.20; 5.33 | The longest wait was 7.9 s, against 12.4 before S822 was fixed |
| 18 a second | 92003 | O | 5.14; 20.5 | It kept up for two minutes, with waits of 3 to 5 s |
| the surge | 92004 | O | 29.6; 57.3 | |
| 18 a second, with spares, under the profiler | 92003 | O | 9.50; 33.2 | |

**The limit is now the members.** At 18 a second, four of their machines were 80% to 87% busy, and no hospital's was over about 70%. That is the case for which spares were meant, so they were tried again, and lost again.
The profiler's own cost is in that row, so it does not say by how much.

**Overload lowers the rate.** Behind the surge's queue members carried 15 scores a second, at 0.158 CPU-s each, against 17 and 0.147 at the edge. We did not look why. A fifth less for checks has also left both runs where they were at `da525bb4`, on other machines.

Of the waits over 3 s among faults at `07b9117b`, half were S822's, and nearly all the rest were for the 4 to 5 s after which a silent hospital is left out.
The first of three runs of `narrow-lines.json` on that commit is missing, because we deleted its folder by mistake.

## Version 2 as released

The question for the target's machines: do the rush and the rush with faults hold on the final code, whose hospitals, transfers and checks have changed since `d9b9e811`? One machine cannot carry either.
Each gets one set of machines, of whichever kind comes.

The first 48 machines had no IFMA, and were given back unused. The next were of the faster kind, and ran `413b0cd1`.

| workload | seed | p50; p99; the longest, s | |
| --- | --- | --- | --- |
| the rush | 93001 | 1.16; 2.48; 3.20 | All 4,795 scores were right, with coverage 1. CPU for a score: a member's 0.195 s, the clients' 0.264, in all 5.08. The read p99 was 237 ms |
| the rush with faults | 93002 | | **The machines were lost before its result was read** |

So the question stays open for the faults, and a few fixes have followed. Both run again on the last commit that changes the product, in turn, on one set of machines.

That set had no IFMA. On it `fbc14d93` had a p50 of 3.02 s and a **p99 of 38.3** in the rush, with seed 94001. All 4,797 scores were right, with coverage 1, and no promise broke.
A score took 13.0 CPU-s in all, and 0.43 of a member's, which at 11.7 a second is more than its four cores. The host took 1% to 20% of each machine's busy time.
Version 1's 71 s was on the faster kind, so the question is still open. The faults go to another set, with the rush beside them if that is of the faster kind.

The next set was of the faster kind. When the clock stopped, the rush had 1.19 and 2.85 s with seed 94003, and the rush with faults 1.19 and 4.39 with seed 94002.
**Those machines too were lost, while they compared counts.** So one question is left for the target's machines: is every score right on the final code when hospitals and members fail in the rush? One set answers it, of whichever kind.

That set, P, had IFMA. With faults and seed 96002, all 4,835 scores were right and no promise broke. The p50 was 1.52 s and the p99 4.87, with coverage 0.980, 1,914 second scores and none left ranked apart.
The headline itself has still not been checked on this code and this kind of machine, so the rush follows on the same set.

**It missed: a p50 of 1.91 s and a p99 of 15.7,** with seed 96001. All 4,799 scores were right, with coverage 1, and no promise broke. At most 35 were waiting until 845 s, and 159 at the deadline.
The host took 37% to 44% of the working time of four hospitals' machines, against at most 16% of any in the run with faults just before, which had more to do and a third of the p99.
So we put the miss down to the host, though no run shows that alone. It was not run again for a better figure.

Both runs on P took 7.2 to 7.3 CPU-s for a score, against 5.08 at `413b0cd1`. That is not the code. In turn on one machine without IFMA, `burst-default.json` cut to 150, with seed 95003, took 14.3, 12.2 and 13.7 CPU-s at `413b0cd1`, and 13.9, 12.6 and 14.4 at `fbc14d93`.

**What it teaches.** We had read the runs of 2.1 to 2.9 s as the target met. It is met with little slack, and a score waits for the slowest hospital. Only less work for a score, or more cores, would hold it on a bad day.

| three runs each, in turn, without IFMA | seed | scores an hour, before | at `fbc14d93` | ratio of medians |
| --- | --- | --- | --- | --- |
| `burst-default.json`, against `821eeec` | 95001 | 4,092, 5,178, 5,660 | 7,340, 7,934, 8,290 | 1.53 |
| `burst.json`, against `24a5550` | 95002 | 7,485, 8,247, 6,890 | 20,890, 20,992, 20,182 | 2.79 |
