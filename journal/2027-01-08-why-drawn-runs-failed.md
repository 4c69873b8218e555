# Why drawn runs failed on a busy machine

## The problem
[Five runs](2027-01-08-pairs-and-masks-among-faults.md) with losses of disks in a row broke promises on waiting. Their four seeds were run again on five cores, with the folders kept, and three failed again.
In each, more than f members were without a vote at once, so the ledger stopped until a recovery, as it must.

| cause | how it showed | what was done |
| --- | --- | --- |
| The player killed late, and then played several faults at once | Its own record: one outage's kills took from 2 to 10 s with 12 members, and up to 47 s with 22 | [X1120](bugs/X1120-kills-that-queued-for-the-meter.md) is fixed |
| A seed draws more than f losses before any can heal | 761275014 rolls five of 12 members back within 2.5 s | Nothing: the generator is unchanged |
| The checker takes a lost disk for healed after one second in which every member is up | In 630471701 three members were rolled back just as the operators signed, which voided the plan. The checker counted the next 19 s as good, though only 7 of 12 could vote | Nothing: a checker that knew better would be less strict |
| A hospital that loses its folder after a recovery retires its records (promise 291), even if the plan says that nothing was lost | In 761275014 three did, and 15 scores stayed pending. The benchmark plays no hospital's operator, who would add `report = true` | Nothing |

The wrong guess had been that members start slowly. They were killed late.
The last three causes remain, so those seeds can still fail. None of the four was run after the fix.

## The runs
All shared their machine, at a load of 23 to 460. Of 54 runs, 47 held. No run had a wrong or lost score.

| code | seeds that held |
| --- | --- |
| 3cb015e8, the first family | 2182352220 again, 1579804845, 1769664336, 2327875259, 2520750516, 2761843886, 3388425391, 3783474328, 3818557755, 4230283620 |
| 3cb015e8, `--derail` | 119637146, 1416687219, 2001058052, 240110365, 2596212580, 3554517856, 4256048516, 499198966 |
| 3cb015e8, `--changing` | 1095696969, 1208551739, 1351711078, 1497765465, 1599260292, 1834667205, 2030223700, 2039277685, 263134323, 3133052631, 324299365, 3453228463, 3586357909, 3937435569, 4017739452, 616015707, 662127705, 663583708, 798087591 |
| with X1120 fixed, `--derail` | 4264300434 again |
| 8dba193b | the first: 3039565659, 2685965868; `--derail`: 3414985964, 1292170520; `--changing`: 3927282934, 3625115174; pairs and masks after an upgrade from version 1: 3578579712, 2923261685, 3431372870 |

| seed that failed at 3cb015e8 | what showed | cause |
| --- | --- | --- |
| `--derail`, 630471701 | Promise 7 | The first and the third above |
| 761275014 | Promises 7 and 20 among 16 findings, and 15 pending | The second and the fourth |
| `--derail`, 693371810 | A job unfinished | Kills took up to 13 s, and a recovery followed |
| `--derail`, 1581247845 | Promise 7, and 20 pending | Kills took up to 47 s, beside a benchmark of higher priority. Why the backlog then stayed was not shown |
| `--derail`, 4264300434 | Promise 7 | The first. A submission was then saved only 23 s after the recovery, which is not explained |
| 627537036, and `--changing`, 1160052390 | Promise 91 | [X1121](bugs/X1121-a-lie-half-told.md), a fault of the benchmark's liar |

[X962](bugs/X962-a-false-alarm-after-a-recovery.md)'s false alarm still showed for some seconds while members went over to a new generation, since neither side is then a quorum. It named members whose folders are intact. That has been fixed since.

## Forged forests
`inference.TestFalseLeavesOfASortedForestAreRefused` makes whole proofs for 12 lies that each change a count. Each breaks one constraint, or only the range of a bit. All are refused, alone and in batches, and each passes once the check that it aims at is taken out.
`sumcheck.TestAFalseSumLeavesAFalseClaim` holds what the one sumcheck leaves against multilinear extensions by their definition. Neither found a flaw.

## Second readings
These were only read.

| read | found |
| --- | --- |
| The fixes of P961 and P982, a team's weight, halved answers, a pull's count, a stamp's birth, and models passed down a tree | Nothing |
| The Go tests that changed from d9b9e811 to 3cb015e8, and the model on a breaking line | They are as strict. The packing of masks no longer meets the race detector |
| The outside check's changes for promises 61, 64 and 74 | 61 now excuses a figure left out for its noise, and the reason is worked out again only for accuracy and summed losses. 74 allows a larger burst |
