# Correctness, pass 4

This is the last of four passes, and it changed no design. Its first part, which this entry tells of, changed no rule of the ledger either. It ran the workloads that had not been run, attacked the last fixes of [pass 3](2027-01-05-pass-3.md), and searched again for wrong figures.
It fixed 15 bugs, all found in this pass, and six of them in tests. [The second part](2027-01-06-four-attacks.md) fixed 51 more, and left four. There are 39 open, where there were 27, and none of those 27 has ended. They are the README's [known issues](../README.md#known-issues), and each has a file in [bugs](bugs).

## What was fixed

| | |
| --- | --- |
| wrong figures | W430 and W460, bins for risks that no record has, with an average precision up to 0.12 off; W470, a C-index in few bins |
| crashes and hangs | W431, waived bins; R240 and R250, an organiser's sample that held a hospital up |
| brought by this pass's work on W252 | W450, W451, W485 |
| tests that were wrong, or too slow on busy cores | C40, C45, C50, C51, C52, X170 |

W252 and W402 were each called fixed for a while, until an independent attempt broke them. Both are narrower, and open.

## What is newly open

None of these came from this pass's fixes.

- L220, P250 and P251 had been noted as remainders in the files of fixed bugs, and not counted. **L220 loses data:** a quorum that is restored while every survivor is out of reach forks the ledger.
- W461, W462, W480, W481 and W490 are figures that differ from the library's with no refusal. W461, W462 and W481 were narrowed, and attempts on the other two failed.

Every search for wrong figures in this pass found some, so we expect that there are more. No count was found wrong. The gaps lie between a model's own risks and the bins, scales and 32 bits in which they are counted.

## What has a fix left to try

L220 has one: a restore that waits for every member, unless operators give up the absent ones by name. The wait alone was built, and undone. L210, P142, P250, R101 and R163 have remedies that were worked through, or built and not kept.
Each of these would change a design. For W252, W402 and the five new wrong figures, no remedy that was built ended the bug. Blunter refusals, and W481's rounding for other even steps, narrowed W402, W461, W462 and W481. Those for W252, W480 and W490 took figures from ordinary models, and were not kept. Their files have the numbers.

## What the fixes cost

[The first three passes](2027-01-05-cost.md) cost the burst 47% of its scores an hour, against ba3a578, and the desk's waits nothing that shows. This pass's fixes were not timed.

- With exact counts, a time's sample needs 200 records, or 500 if it is heaped, and a `grid` or a `resolution` beside it is refused.
- A heaped time often has no C-index with subgroups. In a search of mostly heaped studies, a third of the figures in those tables went, and a tenth in the default one.
- Many models get other bins. A few more are stopped before they are sent, for ties or for rounding.

## Runs

| run | commit | result |
| --- | --- | --- |
| `wide-burst.json`, on 28 cores | 23a16b2 | passed: 103 of 103 scored, nothing wrong or lost. A member took 1,087 MiB |
| `rush-private.json` with a fifth of its submissions and reads, the faults of `rush-faults.json` and 300 s to drain | 23a16b2 | 959 of 959 scored, nothing wrong or lost, with a p99 of 13 s. **It failed on promise 14,** by the checker's fault: [C40](bugs/C40-a-lie-that-outlasts-its-fault.md). The mended checker passes that ledger. The workload was not run again |
| `make test`, at a load of 350 | 23a16b2 | **failed** two tests: [C45](bugs/C45-hang-guards-on-whole-tests.md) |
| `make test`, at a load of 170 | 9f38545 | **failed** one: [C50](bugs/C50-double-votes-under-the-race-detector.md) |
| `make test`, at a load of up to 300 | d2d1d5a | **failed** two: [C51](bugs/C51-a-test-that-took-a-starved-child-for-a-failure.md) and [C52](bugs/C52-a-link-that-fell-silent-under-the-race-detector.md) |
| the end-to-end tests alone, on busy cores | 23a16b2 to 9d03c48 | passed seven times of seven |
| the script of `make provable`, without PyTorch | 6ba6ece | 26 of 26 on each of four tables |
| `make test-heavy` | d2d1d5a | passed |
| `make demo`, from a fresh clone | 323e61f | passed |
| the outside check | ba566ee, and 37 scenarios at 9d03c48, the last change to the product | 121 of 122 held, and the other was a false alarm: [X170](bugs/X170-a-judge-that-did-not-centre-counts.md) |

So `make test` is not to be relied on beside other work that overloads the machine several times over, and it has not passed three times running since. [The outside check](2027-01-05-outside-check.md) has its own table.

Not run in this pass: `wide.json`, `desk-private-faults.json`, `make test-timed` and the whole of `make test-planted`. The whole rush needs more than one machine.
