# Large images and large models

## The problem

A record had at most 8,192 values and a model 32 MiB, and both lived in memory, several times over. ResNet-18 is 43 MiB and wants 150,528 values. 10,000 such images are 6 GB as floats.
A forest of 600 trees on 27 classes, grown on 2,000 records, is 106 MiB. Raising the two limits alone would have undone the bound on a member's memory: its whole pool for teams is 112 MiB.

All times here are from four cores of a machine that was very busy, with load averages of 60 to 200 on its 32.

## Records

| option | verdict |
| --- | --- |
| Decode the operator's files again for each run. | No. A file can change between its check and its use, a compressed archive cannot be read by several threads, and decoding would run inside the time slot. |
| Decode once, and let the sandbox map the copy. | No. Pages that it has touched count as its memory, and a failing disk ends it with SIGBUS, which counts as the model's crash and so gives a wrong score. |
| Decode once, and let the sandbox read each batch. | Chosen. It costs disk, 1.5 GB for those images, and a read error is the machine's trouble and is retried. |

A commitment takes a JPEG's file and not its pixels. Decoders round differently, so an upgrade could otherwise have shut a hospital out of a challenge whose records are frozen.
The node scales nothing, since a size that is wrong is far more often a mistake than a wish, and hospitals must all use the same filter.

Admission assumes that no tensor is ever freed. By that reckoning ResNet-18 needs 93 MiB for a record and DenseNet-121 600 MiB, against a limit of 64. A tighter bound would depend on the order
in which the runtime runs the nodes, so the limit now grows with the record, and the bound caps a run's threads.

## Models

A large model is uploaded once, to disk, and the other members pull it. We did not push it: eleven copies from one member would each need a buffer, and the slowest peer would set the pace.

- **Hedging does not suit large downloads.** On a slow link it starts them all and finishes none. A pull asks one member at a time for a rate, and halves the rate whenever one fails it.
- **Offers lapse after 20 s,** which a slow member misses. We left the ledger alone: members remember what they admitted, and vouch again while the team asks. With one of four members down and another
  at 256 KiB/s, 12 MiB were saved after 74 s.
- **Two holes came with sending a submission without its file.** Any team could have named a rival's model by its public hash, and any offer could have named a held model under a smaller size. Both are refused.

Admission still holds the whole model, so members do one at a time. A member's peak, in MiB:

| | three forests of 101 MiB | under attack with files made to swell, and 120 unfinished uploads |
| --- | --- | --- |
| first version | 825 | 984 |
| with no copy to run, and the file freed once it is parsed | 666 | **1,139** |
| with garbage collected often meanwhile | 632 | **1,130** |
| with a limit on the heap in place of that | | 735 to **1,502**, in five runs |
| with each upload charged for its link's buffers | | 719 to 999 in three runs at once, two of which doubled an honest wait |
| with all uploads held to 64 MiB/s | 654 | 602 and 603 |

Before those, making a forest's lists at their full length had taken the 106 MiB one from 653 to 457 MiB in a process of its own.

When the attack passed 1 GiB we guessed wrong three times. We blamed one file, and bounded the lists in attributes, but alone none took over 567 MiB. We blamed the collector's pace during an admission, and then
a stale pointer that kept the last model alive. Printing the member's memory at each admission showed the truth at once: it held 560 MiB *before* one began, when the uploads started. A request is charged
as its handler reads it, but a fast sender also keeps the link's receive window full, and each part that is read becomes garbage. So uploads now pay for that window, and share a rate.

## A light challenge beside a heavy one

A hospital already paused long runs for short ones. That was not enough in four places.

- A long run stops yielding when the hospital nears its stall time, which would have held up other challenges for minutes. Large runs always yield, and their challenges get a stall time of 30 minutes by default.
- Long runs go one at a time, so a run of 0.6 s would have waited for ResNet. Large runs have their own lane, and skip the queue for admission.
- A member that is short of cores holds hospitals to the six oldest tallies, and second scores wait for an idle ledger. Large runs count for neither.
- A restarted hospital read every set before it reported on any. It now reports on its tables first.

[performance.md](2027-01-05-performance.md#large-images-and-models) has the figures. One run of seven beside the forests failed: one light score took 5.0 s. The ledger made only eight blocks in those five seconds, at a time when no
member had large work. We did not find the cause, and three runs that were set to take stack traces at a slow score had none. The test keeps its limit.
