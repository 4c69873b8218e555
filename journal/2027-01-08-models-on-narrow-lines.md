# Models on narrow lines

## The problem

With seed 9104, `narrow-lines.json` had a p99 of 18.8 s, for a target of 15. That seed sends five models of 4 MiB within 5.1 s. Each takes a hospital's 10 Mbit/s 3.36 s, and the p99 is the wait of the fourth.

## The roofline

This is computed from the arrivals alone: the team's line, the first member's copies, a queue on 96% of a hospital's line, and 1.1 s of blocks and reports.

| copies from the first member | bytes | p99 with seed 9104, s | seeds over 15 s, of 400 | the worst |
| --- | --- | --- | --- | --- |
| 11 | all | 15.9 | 5 | 16.7 |
| 2 | all | 14.4 | 1 | 15.2 |
| 11 | 60% | 8.6 | 0 | 10.4 |
| 2 | 60% | 7.7 | 0 | 9.5 |

So the old design could not have met the target, however well it filled its lines.

## Options

| option | outcome |
| --- | --- |
| compress whole files of over 4 MiB too | not built. Each needs room in a cache, and a resumed transfer goes uncompressed |
| **compress each part, while the parts leave slowly** | chosen. The sender sees its own rate, so uploads and pulls share one packer. An upload now begins to compress after 0.1 s, and not 3 |
| each peer pulls a stripe, and passes that to all | not built. It saves one more copy, but needs a hash for each stripe, and a second way to download |
| **a binary tree, in which each member passes bytes on as they come** | chosen. A pull could already go on at another member, so that is all its handling of faults |

The tree has a price. A member that stops or drips costs those below it seconds before they turn to the holder, and one that sends false bytes costs them a whole further copy.
A pull of over 6 s at under 4 MiB a second may also leave its tree, to see whether the holder is quicker, and does not come back.

## Results

One run of each with seed 9104, with priority on 32 cores at a load of about 400, and with data in memory. Both had a coverage of 1, and no second score.

| s | before | after |
| --- | --- | --- |
| p50; p99; the longest | 2.26; 19.0; 22.2 | 2.44; 9.2; 10.2 |
| a lone model of 4 MiB: until it is saved; its whole wait | 5.8; 10.1 to 10.7 | 3.1; 6.0 to 8.0 |

**Most of that gain is compression, and depends on the model.** The benchmark's padding is random letters, which shrink to about 60%. A forest shrinks to 22%, and ResNet-18's weights to 93%.
With bytes that do not shrink, this seed would probably still miss 15 s. That was not run, and neither change was timed alone.

## The outside check, with seed 78568

Every run is here. Each shared six cores with other scenarios.

| code | side by side; load | `broken-transfers`: longest stall, s | `team-on-dsl`: 16 MB on 5 Mbit/s, s |
| --- | --- | --- | --- |
| before | 2; 420 | about 21 | 29.2 |
| parts, tree and a longer flight | 3; 400, beside a benchmark with priority | 9 | **32.7** |
| the same, traced | 3; 340 | 8 | **44.1** |
| and the trial at the team's priority | 5; 115 | 13 | **53.5** |

In `broken-transfers` the first member needed 11.5 s for six copies of 12 MB. If it failed meanwhile, every peer held the same useless start.

**`team-on-dsl` still misses its 30 s when the team's client is short of cores.** In the traced run, 16.2 s passed before the first byte was sent. The upload then took 27.0 s, where the line needs 26.9, and saving took 0.8.
In the last run, the far slower submissions were those that first try their model on the sample. That takes about 0.4 s of CPU, and 3 to 4 s on two cores beside twenty busy process groups.
We had blamed [the sandbox's low priority](bugs/S1060-a-teams-trial-made-way.md), which was real and was not enough. Why it takes as much as 16 to 26 s is not explained.
Uploading during the trial would hide it. That is not built: a member opens an upload only for a signed submission, which holds the bins that the trial fits, and a model that fails its trial is not to be sent.

[A busy member could also leave the line idle.](bugs/S1061-an-upload-ran-dry.md) That was seen only in a simulation.

## What is still apart

Uploads, downloads and `link.Fetch` each keep their own loop.
