# Bulk transfers

## The problem

Small scores came 10 to 15 s late beside large models. A receipt on a breaking line took 1.5 to 2.06 times its size. An upload of 16 MB on 5 Mbit/s had once taken 32 s, where the outside check allows 30.
Uploads and downloads each had their own measure of a member.

## The roofline of 10 Mbit/s

Every call of 30 scores of `narrow-lines.json` was traced. Times are in seconds.

| | the line needs | measured |
| --- | --- | --- |
| a network's 1.5 MB of reports and shares, once the member has them | 1.22 | 1.25, of a wait of 2.3 |
| 4 MiB to a member | 3.36 | about 3.3, with its last tenth compressed |
| from there to eleven others, at 200 Mbit/s | 1.85 | 1.99 |
| to each hospital | 3.36 | 3.43 |
| such a model's whole wait, with 1.1 of blocks and reports | 9.7 | 10.1 |

So each leg already fills its line, and what was left was the order of things.

## Small scores

We expected queues in connections. There were two queues in our own scheduling instead: [a hospital's memory](bugs/S900-small-models-wait-for-memory.md), and [a starved member's window](bugs/S901-bulky-models-fill-the-window.md).
A third delay, of blocks 2 to 4 s apart, did not come with the data in memory. We put it down to others' use of the disk.

Hospitals also pulled three models at once, so that all three ended as late as the last. On a narrow line they now go one by one.

| single runs | before | after |
| --- | --- | --- |
| three models of 9 MiB within 4 s: their waits | 29, 28, 28 | 12, 21, 27 |
| `narrow-lines.json`, seed 9102: its three overlapping models | 12.8, 14.2, 13.7 | 11.9, 11.5, 13.8 |
| its p50; p99 | 2.31; 13.7 | 2.18; 11.9 |

The last two rows compare an idle machine with a busy one, on which the run had priority and its data in memory. Faster proofs came between them, and probably explain the p50.

**Not built: passing a model on while it comes.** That would save up to 1.7 s of the 10. From the team's upload, members would carry what nobody has admitted, and a team that never finishes would hold an honest member's turn.
Along a tree of peers, any slow member would delay a model, where today only its source can.

## A breaking line

A receipt of 0.52 MB on 0.2 Mbit/s, with a reset every 3 to 5 s and silent cuts, as in the outside check's `breaking-line`. Each row adds to the last. The load was 200 to 600.

| | times its size |
| --- | --- |
| before | 1.5 to 1.6, and once 2.06 |
| wait out a pause for as long as leaving would cost; short frames at first | 1.70, 1.77 |
| after a break, ask for an eighth of what has come at a time | 1.19 to 1.36, in six tries |
| also after a member is left; and a cut no longer passes for a long round trip | 1.22 to 1.31, in six |
| begin with 8 KiB, and stay in parts if they come slowly | **1.17 to 1.20**, in six |

The second row was our earlier guess, and gained nothing by itself. A trace showed that a connection of 3.5 s handed on about 50 kB of the 90 that crossed. The rest must have been in the router's queue or behind a lost packet,
and only the caller can keep that short. What is left is a handshake and most of a part for each break.

Parts go one at a time, so they leave the line idle for a round trip each, and the member checks its page again for each. They double while they take less than a round trip, and stop at 256 KiB.
A model of over 8 MiB never comes so. `tallyboard receipt` pays one more round trip on a wide line, and a score that is waited for pays none unless it is late.

## A slow upload

16 MB on 5 Mbit/s took 29.2 s at a load of 300. The line was full for 26.9 of those, so only fewer bytes could give room. In parts of 30 kB, Zstandard leaves 22% of a forest from scikit-learn, and 93% of ResNet-18's weights.
Parts are compressed once an upload has been measured as slow, so a rush pays nothing. The outside check's padding was hexadecimal text, which halved and took 16 s. It now does not shrink, and took 28.7 s at a load of 600.

Models of over 4 MiB still go uncompressed between nodes. The benchmark's padding would shrink to about 60% there, which says nothing of real models.

## The rush on 50 Mbit/s

For each score a hospital takes in 31 kB of model on average and 16 kB of duties, and the largest sends 139 kB. At 11.7 a second that is a tenth of its line down, and a quarter up.
The largest model, a forest of 198 kB, crosses once. With its report that is about 60 ms, or 3% of the p99. Zstandard would take 9% off it, or 3 ms, for 0.3 ms of each hospital's CPU. Nothing was changed.
On the target's machines, with the limit switched on and off every 25 s, the p50s were 1.22 and 1.20 s, and the p99s 1.83 and 2.05.

## What is shared

Both directions measure a member with one gauge, and wait by one rule: twice what leaving would waste. Both keep their rates on a `Line`, which says when others are worth a trial, and both take their turns there.
Two loops remain, since any member can go on with a download, while only the same one can with an upload, and that must also collect f + 1 refusals. The code is no shorter.
Answers that do not resume, such as the reports of a rebuild, still go by `link.Fetch` and its window.

A wiped member on 10 Mbit/s took in 82 MB. It needed 38 of evidence, 5.5 of blocks, and the 22 that a healthy member took in meanwhile, so that is 1.25 times.
