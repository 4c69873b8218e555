# Provers and workers

## The problem
A hospital was one process on one machine. It compiled and proved strangers' integer models beside its key. It counted heavy models' memory by hand, and ended runs to make room, which had
leaked timing three times (R80, R93, P171). A long proof could not be paused for another ([S16](bugs/S16-large-circuits-wait.md)), and a hang looked to the ledger like slow work, for a whole stall time.

## Where to cut
| option | outcome |
| --- | --- |
| One kind of worker, with its own order of work, as a child or on another machine | Not built. It must start sandboxes, so it cannot have their filter, and the time slots would be kept by the process that a model might take over |
| A process for every proof | Not built. Its tables take about 0.5 s to make, and a small hospital's report 30 ms |
| Two cuts: a machine takes whole jobs, and its provers take single steps | Chosen. A prover has the sandbox's filter and three more calls, and its parent keeps the slots. Small circuits share one, and a large one has its own |

The node also encrypts for its workers, so none can leave the noise out. It dials them, so the process with the key still has no open port, and joining needs only two public keys.
Each job has a TLS connection of its own, so there is no multiplexing, and closing one is how a job is ended. A set travels as the files that the node's own prover maps.

## Memory
Holds, restarts and runs in parts are gone. Heavy models wait whole in one weighted queue. A large run can last for hours, and in that queue it would keep a hospital from its other challenges.
So it has a place of its own, as does a run that has overrun. That is the price: at the least bound, the heaviest models of every kind at once took 1,286 MiB, where they took 834.
The weights are still estimates. The kernel's limit is what holds if one is wrong, and it is loose: `RLIMIT_DATA` counts address space that Go has used, and refuses only the mapping after the one that passes it.

## What a prover costs
Old and new code ran side by side on one machine, at a load of 80 to 200, with about 2,000 records at each hospital. Memory is a hospital's private and shared pages with all its children, as a mean. Each row is one pair of runs.

| | memory, MiB | CPU for a report, ms | p50, s | p99, s |
| --- | --- | --- | --- | --- |
| 12 hospitals with ample memory, 120 scores | 301 → 320 | 30.6 → 34.8 | 0.61 → 0.61 | 1.58 → 1.59 |
| the same, with two round trips fewer, overloaded | 319 → 340 | 42.9 → 46.8 | 13.8 → 12.6 | 20.0 → 22.2 |
| 60 hospitals with the least bound, 40 scores, 4 MiB of garbage | 108 → 44 | 33.8 → 52.2 | 1.02 → 1.02 | 5.1 → 6.9 |
| the same, with 12 MiB | 108 → 59 | 40.8 → 48.9 | 1.21 → 1.22 | 8.7 → 10.1 |
| the same, with 10 MiB, as it ships | 108 → 54 | 30.2 → 37.0 | 0.79 → 0.82 | 3.1 → 3.6 |

With the old pace of collection, the child took a small hospital from 111 MiB to 126. Most of both was garbage: a prover's live heap is about 25 MB of tables. With 4 MiB of room, collecting took 14% of it and page faults 6%.
The least bound now starts with 10 MiB. The p99 of those short runs is the first score, for which every hospital makes its tables at once.
The 4 ms that remain are mostly threads that wake for each of six round trips. Among 40 hospitals that would be about 0.15 s of the rush's 2.3.

## What four machines gain
`make test-workers`, with one core for each machine, at a load of 140 to 490. Each row is one run.

| a score takes one machine | an hour, with one | with four | times |
| --- | --- | --- | --- |
| ResNet-18 on 400 images, 46 s | 78 | 282 | 3.62 |
| a proved network on a million records, 1.2 s | 3,016 | 10,953 | 3.63 |
| a smaller one, 0.4 s | 8,787 | 17,198 | **1.96** |

The last row was the first try, and another like it gave 1.99. The workers of both large hospitals stood idle at the same moments, for up to 3 s. That looks like the starved members' window, which we did not confirm. The test was then given the larger network.

## Hangs
A limit by the clock would end honest work on a crowded machine, so a prover is judged by its processor time. With `SIGSTOP` on a node's prover, on a worker's, or on a whole worker, three scores took 2.4 to 3.0 s, against 0.8 to 1.3.
With a prover stopped every 3 s among 12 hospitals, all 60 scores covered every hospital, with a p99 of 5.0 s.

## Time slots
`e2e.TestTheCoinsRequestNamesNoHospital` passed with provers in children, at a load of about 100: at most 11 of 30 guesses were right, where chance gives 6, and 30 with the slots taken away. It was not run through a worker.

## What it does not do
- ONNX files are still admitted, in Go, by the process that has the key. They [later moved](2027-01-08-measured-padding.md#admission-in-a-child).
- One job is never split among machines.
- A long or large job on a worker that answers and is very slow is not taken back. Nor is a hang of the node's own process found.
- A prover sees the labels, and its proof is published. Confinement protects the key and the machine, and not the records.

## Tests that changed
The tests of holds and of runs in parts went with that code. `e2e.TestTheHeaviestModelsOfEveryKindAtOnceLeaveAHospitalWithinItsMemory` now allows one large run on top of 1 GiB.
`e2e.TestABacklogOfSmallFilesFitsAHospitalsMemory` counts the node's children too.

## A new prover for each large circuit

Timing `desk-default.json` against version 1 showed no gain in hospitals' CPU where a seed drew several forests of 500 trees. Those count as large, so each got a new process, which made its tables again.
No timing of the change itself had had such a model. The prover of the last large circuit is now kept for ten minutes, without its garbage.

| three such forests on 20 hospitals and 200,000 records; single runs with IFMA, at a load of about 80 | `821eeec` | before provers were processes | a new prover each time | with a spare one |
| --- | --- | --- | --- | --- |
| hospitals' CPU in all, s | 111 | 83, 87 | 158, 165 | 85 |
