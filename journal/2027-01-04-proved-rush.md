# The rush with every score proved

## The problem

With proofs of inference on, the rush had a p99 of 20.9 s against a target of 5, and a member grew to 2,204 MiB. Under faults some 400 scores
queued after a hospital had stopped cheating, and we did not know why. [An earlier entry](2027-01-04-proved-by-default.md#the-rushs-peak) has what had been tried.

Unless they say otherwise, figures are from the rush's 23 virtual machines, all with IFMA, and from `rush-private.json` cut to 40 s at its peak of 11.7 submissions a second.
Each is one run, and each time we were given other machines.

**The first surprise was that the unchanged code kept up,** with a p99 of 3.9 s. A member spent 0.175 CPU-seconds on a score and all processes 6.1, where the same
code had taken 8.3 before. At 18 a second it scored about 16.5. So the old miss was a system with 40% to spare on good machines, on machines that were worse than that.
The work was therefore of two kinds: room for slow machines, and a shorter path for forests, which are nearly all of the slowest 1%.

## Who checks a proof of inference

| option | checkers of 12 | why not, or why |
| --- | --- | --- |
| Everyone | 12 | Members ran out of cores first. |
| Excuse quorum − f − 1 in rotation, as before | 7 | The ledger could not tell who had checked, so it had to assume the worst quorum. |
| **A vouch says whether its member checked,** and a report needs f+1 who did | **5** | The same four liars are needed to pass a false proof. |
| The same with exactly f+1 assigned | 4 | One slow checker would then cost its tallies a second. Not built. |
| Check after publication | 0 on the path | A false score would be shown first. |

The rule no longer depends on a member's place or on when the roster changed, so the rotation is only advice, and members that are away are left out of it.
The others step in one after another, from one second on. The member that we watched never had to at the rush's own rate, and did for 47 reports in an overload.
A member checks everything only while checking takes under a tenth of a core. A bound that followed its cores never applied where twelve members share one large machine.

**A lie could escape the record.** A hospital could send a false proof only to members that would not check it, and a good report to the rest. Nothing false was counted,
but the tally was published before anyone looked, and the ledger then took no accusation. A false row proof that was sent to one member just before the seal could escape likewise.
Accusations of shares already outlived their tally as *disputes*, so those of reports now do too. A member checks whatever it took unchecked and the seal left out.

**That change broke a promise, and a fresh fault seed found it.** A member that held a seat's first report unchecked acknowledged the seat's second and dropped it. The hospital then never heard
enough refusals, and the tally waited for it to stall. That seed is now among those that are kept.

## A member's memory

It was one line. The reference that a member keeps for each report held a slice of the report's hash, which was a field of the struct that held the report. So every
report stayed in memory, three times over, until its tally was published. At 18 a second that was 504 of 952 MiB of live heap. We had guessed at the cache of circuits, which was under 150.

## The 400 that waited

A member takes 8 false proofs from a hospital and then one in 5 s, and proofs that are in flight together can put the hospital in debt for a minute. The debt differs from member to member,
since not all check each proof. Four members are enough to bring the hospital back, and nine are needed to count its reports. The others should have fetched those reports
from their peers. But a member does not fetch from a hospital that is still sending, and one that was being turned away several times a second counted as sending. So every
tally waited, until the debt was paid or the hospital stalled after 60 s. At 7 a second that is 420 scores.

We found this by reading. A run of the old code with a cheat of 30 s did not show it, on machines quick enough that few proofs were in flight. So the
evidence is that the numbers fit, and that `tallies.AReportThatIsTurnedAwayIsFetchedOnceOthersVouchForIt` waits in vain without the fix.

## Hospitals

**We expected time slots to be the waste, and they were not the limit.** The largest hospital spent 0.41 CPU-seconds on a score, in slots of 0.44 s on one or two cores.
At 18 a second its machine was 78% busy, and the others up to 88%. Once proofs had become cheaper, slots did matter: in an overload at 24 a second, on machines whose hosts
took up to a third of their time, that hospital held all its cores and used 69% of them. Forests then had two cores each, which we cut to one whenever the queue is long.
The model's own evaluation gets about twice the time that it needs. We left that, since [a tighter slot leaked](2027-01-04-tests-that-could-not-fail.md).

| option | why not, or why |
| --- | --- |
| Free the cores early, and hold back only the report | In a queue, the next report then shows how long this one took. |
| Start queued work on cores that a slot leaves idle, and release it by a simulated queue | The simulated queue is then the limit, and it is as slow as the slots. It would only miss fewer. |
| Shortest work first | It helps the median at the cost of forests, which set the p99. |
| Masks and nonces in idle time | A peak of a minute outlasts any stock that fits in memory. |
| **Share the cores by work** | An even share gave a forest one core of eight while three stood idle. |

Any schedule that keeps every core busy under load finishes its queue at a time that depends on the records. So some margin is the price of hiding that, and what is left to do is to keep the estimates close.
The attack on the coin's request still guesses at chance: 4 to 7 of 30 where chance is 6, and 30 with the slots taken out.
The counts are now also encrypted while the request for the coin is on its way. That took 2 ms, where the slot had allowed it about 26.

## The way to a near member

| p50 and p90, s | until saved | until sealed | until published | until fetched | until checked |
| --- | --- | --- | --- | --- | --- |
| linear models | 0.47, 0.65 | 0.73, 0.97 | 0.42, 0.45 | 0.02, 0.54 | 0.05, 0.07 |
| forests | 0.91, 1.16 | 1.20, 1.47 | 0.42, 0.47 | 0.03, 0.80 | 0.14, 0.26 |

A forest's file is 677 kB and its receipt 2.5 MB. Most teams' connections are new, two thirds of the members are 80 ms away, and TCP starts slowly. So a client now greets six members
at once, and sends to the first that answers. Reads are small, and stay spread over all. The race also passes over a member that is paused.

| forests, p50 and p90, s | until saved | until fetched |
| --- | --- | --- |
| any member | 0.91, 1.16 | 0.03, 0.80 |
| the first of six to answer | 0.46, 0.61 | 0.02, 0.05 |

**It has a price.** All the benchmark's teams are at one site, so its four members sent 1.6 times the bytes of the others, and were the first to fall behind in an overload. A quorum can do without only three.
A member that is busy therefore answers the greeting late, and new clients go elsewhere.

We looked for bytes that are sent twice, and found none. In 40 s a member received 720 MB, about the size of the reports, and sent 3 to 9 MB on its link to each other member.

## Standing by for a liar

With two members away and one sending false shares, the score needs all nine others. One of them stood by, since the liar looked present, and one score in ten then took 1.8 s from seal to publication.
A member now counts on no peer that has sent it a false share within a minute. That figure became 0.6 s.

## Checking a run

Counting 4,800 scores in the clear took 13 minutes, because each machine counted its own hospitals and one has a quarter of the records. Any machine can make any hospital's records, so scores are now dealt out by cores. That took 5 minutes on slow machines.

## The whole rush

Four runs went side by side at `bb1fc27`. [performance.md](2027-01-05-performance.md#the-rush-proved) has all their figures. The first rows here are the runs that this work began from.

| workload | commit | p50, s | p99, s | a member, MiB | |
| --- | --- | --- | --- | --- | --- |
| `rush-proved.json` | `447651e` | 2.9 | **20.9** | **2,204** | not compared with the clear |
| `rush-private.json`, and the faults with proofs | just before `2f8c7f8` | 2.6; 3.9 | none | | both filled the members' 8 GiB, with about 300 scores pending |
| `rush-private.json`, 40 s at its peak | the same | | **31.6** | **1,811** | one slow machine of hospitals was the limit |
| the same cut, three times during this work | | 2.1, 2.0, 1.8 | 3.9, 3.8, 4.0 | | the last on slow machines |
| the faults with proofs, their last 520 s | | 1.5 | 4.4 | 962 | all checked |
| `rush-private.json` | `bb1fc27` | 1.7 | 4.6 | 1,101 | all checked |
| `rush-proved.json` | `bb1fc27` | 1.7 | **7.0** | 1,077 | all checked |
| `rush-faults-proved.json` | `bb1fc27` | 1.8 | 6.5 | 1,178 | all checked |

**The limit has moved to the teams' machine, and the short cuts hid that.** At the peak of a cut it used 2.3 of its 8 cores. At the peak of the whole rush it used 5.4 and 6.1, and 7 to 10 GB.

| the slowest 1%, mean s | until saved | until sealed | until published | until fetched | until checked |
| --- | --- | --- | --- | --- | --- |
| `rush-private.json` | 0.9 | 1.8 | 0.5 | 1.0 | 1.1 |
| `rush-proved.json` | 1.4 | 2.1 | 0.4 | 2.0 | 2.4 |

Clients cost 0.22 CPU-seconds a score in a cut, 0.51 and 0.56 in the whole rush, and 0.46 in the whole rush with no proofs at all. So it is not the receipts. The whole rush has twice the reads for each score, and boards
of up to 3,800 rows. `client.Leaderboard` ranks the whole board again whenever it has a new row, and 16 readers each do so several times a second. That is our best guess, from reading; we took no profile.

Afterwards we timed that alone. Ranking 4,000 rows took 5.7 to 7.4 ms of CPU and 2.3 MB, mostly to make a key from each score's 40 names. Comparing with the cohort of the score before takes 2.4 to 3.0 ms and 0.35 MB
(`BenchmarkRank`, three alternating runs on a busy machine). For 16 readers that saves about 0.06 s for each score, so ranking was a part of the clients' time and not most of it. The rush was not run again.
Ranking only the new rows is the next thing to try. We should have run the whole length sooner, and looked at every machine in the one long run that we did make.

**The desk missed too,** with 6.1 and 9.7 s against 6. With noise, the p99 until the seal was 8.7 s, and the longest wait 19 s. We suspect a forest of 500 trees in the tier of long proofs, which go one at a time, but did not look.
