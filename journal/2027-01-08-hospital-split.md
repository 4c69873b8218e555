# Splitting the hospital

## The problem
The hospital was 43 files in one package. A task embedded the hospital, which embedded its site, so the code that ran a team's model could reach the identity key, the links and the data folder.
Every planned change touched that package, and nothing showed what a second machine would need.

## Options
| option | outcome |
| --- | --- |
| Folders, with one shared struct | Not built: it moves the files and keeps the problem |
| A worker that is one function, from a model to counts | The first guess. A task changes tier, gives up memory and starts again in the middle of computing, and a proof asks for its coin halfway, so the caller would need the worker's whole scheduler |
| A worker that owns the task and its retries, and asks a coordinator for what needs the key or a link | Chosen. `worker.Coordinator` has eleven methods, on plain data |

`go doc ./internal/hospital` lists the eleven packages. A worker still shares the record set's memory, with the seeds of its commitments, so one on another machine must be given those.
A round of training draws its noise inside the gradient, from a secret that the coordinator derives for that round alone.

One thing moved: a report is signed after its prover's turn, and no longer within it.

## Tests
All moved with their code. The worker's have a fake coordinator in place of a hospital, with the same limits, timings and seeds.

| test | change |
| --- | --- |
| `TestOnlyAFailureInTheSandboxBlamesTheModel` | Keeps the worker's half. `coordinator.TestOnlyAClaimFromTheSandboxIsSentAsAnOverrun` has the other |
| Those of runs in parts | A real hold waits for the heavy memory, where one was written into the queue |
