# The last check of version 4

## The problem
The whole [outside check](../tools/outside/README.md) had not run since version 3, and had no scenario with a sealed final or a validation. It had to run once on the frozen code, with every result kept.

## The whole run
All 197 default scenarios ran once on a49e36b8 with the fresh seed 5371809, 18 at a time on 26 cores, in 41 minutes. **188 held, and 9 did not.**
In 11,510 scores and 4,714 faults, no count was wrong, and no loss or leak was found. All 214 doctored histories were caught. No limit, timing, load or seed was changed, and all nine stand as failures.

The cores were 64% busy at the median, and over 85% a tenth of the time. Other tests shared the disk. A sync took 2 ms at the median, but for ten minutes 116 ms, and up to 2.4 s. The cores then waited for the disk up to 68% of the time.

| scenario | what was seen | cause |
| --- | --- | --- |
| *signed-loss-after-a-false-start* | **7, 16, 347.** After a recovery, three new clients were told that the ledger had forked, and one again 40 s later | **The product's,** and new in version 4: [O7701](bugs/O7701-a-new-client-remembered-a-lost-history.md). Each had remembered the last checkpoint of a survivor that was cut off. No budget was spent twice |
| *upgrade-and-growth* | **7, 19, 32, 304, 480.** The last founder lost its disk, and waited for good for retired members to upgrade. Clients with the first trust file then reached nobody, so the last word on its scores is missing | **The product's,** and new in version 4: [O7750](bugs/O7750-the-last-founder-waits-for-those-that-left.md). A member that waits for an upgrade took no handovers from the present members |
| *drawn-together* | **28.** A hospital that was told to ask for two coins is not on record | The scenario's, and not mended. All running members were killed 0.5 s after the four submissions on which it could lie were sent. The ledger has one commitment of it for each, and its reports on those were true. That the false ones died with the members is inferred |
| *false-deals* | **7, 48.** A stall of 54 s, and a score after 87 s | Inferred to be the disk: syncs took 0.4 to 2.4 s then |
| *drawn-together-of-12* | **7.** A stall of just over 30 s, and a score after 140 s, where the limit is 120 | Likewise, within the same ten minutes |
| *study-through-a-recovery* | **19.** Four members were whole after 69 to 72 s, where the limit is 60 | Likewise, with syncs of 0.4 to 2.4 s |
| *bundles* | **16.** A challenge closed before four first submissions were sent | Likewise: the set-up took three minutes. The refusals were true |
| *mayhem-of-4* | **Not judged.** Its own process got SIGKILL | From outside the check, and not for want of memory. A process of another test was killed in the same second |
| *rotten-ledger* | **Not judged.** The ledger stopped, and the scenario ran out of time | A member got SIGKILL in that same second, while it rebuilt. The scenario then spoilt a second one, which is more than f |

## Second runs
All but *drawn-together* ran once more, with the same seed: for a verdict, to try a fix, or to test the cause. **The whole check has not run on the commits after a49e36b8,** which change the client, the upgrade and the members' reserves.

| scenario | commit | result |
| --- | --- | --- |
| *mayhem-of-4*, *rotten-ledger* | a49e36b8 | held |
| *signed-loss-after-a-false-start* | c0c6d334, with the fix of O7701 | held |
| *upgrade-and-growth* | b011d82f, with the fix of O7750 | held |
| *false-deals*, *drawn-together-of-12*, *study-through-a-recovery*, *bundles* | 131b908b, two at a time on four cores, with syncs under 10 ms | held, with stalls of at most 3 s. That fits the disk as their cause, but the commit differs too |

## At scale
Each ran once on 131b908b, with the seed 5371809.

| scenario | result |
| --- | --- |
| *thousand-nodes* | **Held,** in 154 s on 32 cores, with about 37 GB of memory. 988 hospitals and 12 members gave two exact scores, the second with three members and ten hospitals down |
| *deadline-rush-of-4* | **Held,** in 435 s on 24 cores. Four members gave 5,000 exact scores from 40 hospitals, which is 40 million ciphertexts with no proofs of inference. A member was down three times, and the longest stall was 3 s |
| *deadline-rush* | **Not run,** and it has still never ended. A copy with 100 submissions held on 302c2dd6, and left 0.9 MB a score at each member. So the whole needs about 52 GB, and the disk had no more than that free |

## New scenarios
| scenario | holds |
| --- | --- |
| *sealed-final* | The template's own terms. An absent hospital holds up each of the three parts in turn, so that a loss of all power, three emptied disks and a lying member meet every one. The judge works out who is kept, the classes, the top class, the sums, the charges and the ranking from the records and the specification |
| *sealed-final-with-a-liar* | A hospital forges its proofs after the first round, and the spare must rank all |
| *validation* | The guide's study, with noise and without, under the same faults. Its report is held to four figures of the records |

[The table](../tools/outside/coverage.md) says which of the 24 new promises are held only in part, or not at all.

## Before the whole run
To find the check's own errors, 112 of the older scenarios ran first on dc0105a1 and 302c2dd6, with the seed 4101, at up to two for each core. That was a wrong guess: scenarios do not mostly wait, and each needs about a core. Overloaded, they took up to three times as long, and ten failed.

| scenario | what was seen | cause |
| --- | --- | --- |
| *bundles* | **22, 313** | The product's: [O7700](bugs/O7700-a-child-stopped-as-it-starts.md) |
| *final*, *upgrade*, *dropouts*, *self-test*, *most-disks-lost*, *lost-disks-of-12*, *pairs* | **7, 19, 20 or 37,** each a missed time. In *self-test*, two doctors of promise 20 were not caught either, since the queue was long enough to excuse their delay | Inferred to be the overload. All held in the whole run |
| *pairs*, in an earlier try | Not judged | The check's: a refused choice named no challenge |
| *waived-bins* | **61, 111** | The check's: the client's warning has new words |
| *revoked-under-noise* | **110** | The check's. A team's better score was published just after a revocation had begun an epoch, so both it and the earlier best were rightly scored again |

Two judges changed, and an independent reading checked both.
- **110** takes a team's best as the epoch begins, and counts a first score that is published after that as partial. The reading found that wider than its case. It was narrowed after the whole run had begun, and the 195 whole histories hold under the narrower one too.
- **349** goes by the heights of seals, since a score that was sealed before a withdrawal may be published after it. That had faulted *withdrawn-in-a-blink* falsely.
