# Changes among faults

## The problem
Resizes, withdrawals, workers and summed losses each had tests of their own, and met no drawn fault. The checker knew only the founders, and the judge only the noise on tables.

## What was built
`bench faults --changing` is a third family of seeds, so that the seeds of the other two keep their workloads.

| question | options | choice |
| --- | --- | --- |
| Was a patient in a score that was under way? | Accept any count within the withdrawals; or count once for each choice | Each choice. Noise derives from the counts, so a count that is one off has other noise, and only an exact comparison is possible |
| Whose quorum counts? | Ask the product's trust; or verify handovers again | Again, from the specification. Liveness is judged only while every roster has a quorum up, since a handover has no one time |
| How does version 1 come in? | Run its programs; or start from its stored consortium | The stored one, in `e2e.TestAnUpgradeFromVersion1SurvivesDrawnFaults`. It needs no old program, and has pending scores. It has kills, pauses, a worker, growth and a lost disk, but no lies and no history checker |

Three planted bugs were each caught: seven members that count by the quorum of four, a second withdrawal that is ignored, and a withdrawn patient who stays in a sum.
Pairs, masks and losses over several classes are still in no drawn workload.

## The runs
All were on 32 cores that were shared, at a load of 45 to 1,100.

Of 173 runs, 163 held. They are in order, on the code of their time, and the last four were at 0bd8ee50. The upgrade held for seeds 0 to 7, and at e0d03a30 for 0 to 3.

| family | seeds that held |
| --- | --- |
| `--changing` | 1, 2, 2175131055, 1848303890, 3874687095, 398283604, 2577068266, 1099368274, 289205918, 3503416685, 3603217709, 509082438, 1453843917, 1562545674, 711631636, 1150973924, 3455421705, 2069458717, 1, 2120479929, 1432701256, 4161532792, 669378177, 956790713, 163820838, 3174920103, 1901474359, 958163051, 1256689900, 2811919750, 4197325479, 548703763, 2189299583, 3481349745, 3542541290, 2914161059, 447367042, 2822790021, 3157774848, 2204506703, 416559797, 3072388697, 1812536836, 2777111909, 1342789888, 3230051678, 1031322008, 387220983, 3841474952, 4013807238, 480378223, 1170407743, 3760364832, 1474638314, 251567218, 521292876, 3028145886, 1550132370, 2215815367, 3069968047, 2270522411, 2859605070, 808074979, 3423562556, 1029037795, 482325084, 1443117154, 122137497, 1401897454, 3686791711, 3389996139, 1420992821, 3179099701, 1965702065, 1150822056, 3777508881, 175854064, 1411723177, 1766033531, 1087418921, 1530244201, 2660390410, 963678807, 2362327961, 1707573415, 3187747541, 3162988508, 2887468497, 3987698705, 4106952551, 750843583, 3683873806, 3030497593, 664174673, 607238035, 3797111545, 1360324166, 1898582703, 3633431403, 2234276483, 89353094, 1373208722, 1438205150, 3303217052, 791224384, 3222571501, 3788914530, 3625771877, 2216992243, 321733931, 1913031806, 144829612, 1742177765, 1102001892, 2480573481, 2696123036, 128289478, 3095548622, 3575662911, 561635323, 664904609, 1024211015, 4057246398, 2531776671, 1948916664, 4289754543, 4225206080, 4143145421, 483710291, 857286871, 1857552159, 1106824110, 3841700713, 1939975889, 1223162637 |
| the first | 1936751781, 3062757346, 1718139884, 4153772201, 325233265, 3454211229, 2452394452, 4048442019, 1120758015, 4047762995, 1451731113, 791941875, 1946964844, 810096025, 3272619633, 200673768, 589378242, 2021851751, 754035764, 2963563863, 2871138561, 3760574218, 2015071451, 1549775714, 1137631291, 382709796 |
| `--derail` | 2609130948, 1642424992 |

| seed that failed | what showed | cause | afterwards |
| --- | --- | --- | --- |
| changing 163820838 | 32 wrong | The judge did not yet know the sum of those who remain, which had just been added | Held |
| changing 122137497 | 7 never scored | Two hospitals lost their folders around a recovery, and rightly retired their records (promise 291) | Seeds that wipe over f members now spare hospitals' disks. Held |
| changing 482325084, and 128289478 in a further run | No verdict | `hospital withdraw` needs a quorum, and the player gave up while the ledger was stopped | It tries again. The first held, and so did the second |
| 1946964844 | Seven honest hospitals on record, for proofs of the wrong length | The programs had been copied halfway through a build, and only those hospitals ran `tallyboard-hospital`. That is an inference | Held on one build |
| changing 664904609, twice | 2 still waiting after 60 s | Six models of 9 MiB take 45 s on 10 Mbit/s, and a hospital that was rolled back fetched them again. Small scores came 10 to 15 s late beside them, which is unexplained | Seeds with such models now have 50 Mbit/s. It then failed once more, with blocks 5 to 14 s apart at a load of 450, and held at 160 to 300 |
| changing 3625771877 and 1913031806 | Work unfinished | The machine stalled: the player itself ended faults up to 40 s late | Both held |
| changing 1102001892 | Promise 24 | A worker of a hospital that was to favour a model told the truth | Such a hospital gets no workers. Held |

## Tests that had failed under load
Load alone did not bring the failures back. Stopping each process of a test at random, for up to 1 to 4 s, did.

| test | cause | now |
| --- | --- | --- |
| Recalled locks | Members hang up after three silent seconds, and the scripted member never dialled again. 3 of about 45 runs hung, one of them without that being shown | It mends its links. 68 of 69 passed under longer stalls. In the other a first prevote never came, which is unexplained |
| Calling off twice | Nodes that are short of time make blocks, so the switch's height came before the last approval | The switch is 100 blocks ahead, and the test always passes that height. It found [X760](bugs/X760-a-switch-that-was-called-off.md). In 1 of 9 stalled runs its last score took over 60 s, which is unexplained |
| A near member that lags | The nearest had been benched, so another was asked and lagged, and the test blamed the nearest | It asks about the one that lagged |
| A hospital that has stopped lying | Four scores a second need free cores. Beside a twin with no lie, the longest waits were 18.1 and 13.4 s, and 7.3 and 5.4. The medians were 11.4 and 4.6, and 3.3 and 2.1, so the lie does cost something | Unchanged. A limit that followed the twin was built, and taken back since it was less strict |
| Files of 1 GiB | It allows a light score one second more than its worst of ten, so any burst of other work fails it. That is an inference | Unchanged. It passed at a load of 120 to 190 |

## The timed and the large tests
`make test-timed` passed whole at f6244c59. Later its guesses on sprawling trees failed twice, with 18 right for both the quickest and the slowest. Lying hospitals had begun to send fragments, the test saw only whole reports,
and each tie counted as right. It now times both kinds, fails if it misses one, and passed. The costs of random graphs failed once at a load of about 500, with 8.0 times, and passed at 250, with 1.3.

| of `make test-large` | result |
| --- | --- |
| Forests, files of 1 GiB, attacks | Passed |
| Masks | **Failed** at a load of about 300: a light score took up to 5.2 s, and 1.8 alone. It was not repeated |
| Images | It could never end, since one hospital held over 75% of the records. The others now have 1,000 images each. **That has no verdict yet:** its one run was cut off after 4.5 minutes |

## Second readings
| change | finding |
| --- | --- |
| A spare prover | No fault. Its tables are outside `heavy_models_mib` for ten minutes, and one that hangs while idle counts as a loss against the next model |
| Halved proofs, direct challenges, long pages | No flaw in soundness or hiding. `rowproof.TestNoLiarPassesAHalvedProofOfAnyShape` is new; the proof of inference was only read |
| Leases | [S626](bugs/S626-words-that-make-no-miss.md). One test now allows a stall time more before a seal |
| Measured padding | Its margin was 1.1, and products on strides of 1,024 took 1.2 to 1.3 times as long as on 1,040. The margin is now 1.5 where sides vary |
| Receipts in pieces, the divisor of a summed loss, a folder that has served nothing | No fault |
