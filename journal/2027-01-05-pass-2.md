# Correctness, pass 2

This is the second of four passes. It took the 19 bugs that [pass 1](2027-01-05-pass-1.md) left open, read that pass's fixes afresh, and then had each batch of its own fixes attacked.
Each bug has a file in [bugs](bugs), and those that are open are the README's [known issues](../README.md#known-issues).

## What became of the 19

| | |
| --- | --- |
| fixed | P52, P60, R43, R44, R45, S57, S65, W102, W103, W105, W107, W121 |
| narrowed, and still open | L11 (only among 3f+1 members now), W31, W43 |
| as they were | P9 and S10, which no rule can mend; S16, after a second attempt; W97 |

Several of the twelve left a smaller bug behind: P80 and P101 of P60, W134 of W103, and W173 of W105.

## What was new

The worst were in code that pass 1 had written. One liar and one lost disk could fork the ledger in two ways (L100 and L101), and a lost disk during a replacement could make an honest member vote twice (L110).
L102 is the fork that is left. It takes more than f faults, and no rule that goes on with a quorum can prevent it.

The [outside check](2027-01-05-outside-check.md) gained 22 scenarios. Those with wrong clocks found three bugs at once (X30 to X32), one of which let submissions in after a close.

## Fixes that broke something

As in pass 1, most batches brought bugs of their own.

| the fix of | brought or left | and the fix of that |
| --- | --- | --- |
| X53, a liar's late choice | X55, a halt; X56; X57 | left X70, another halt |
| L112, a lock without its proof | L120, a way to a fork | |
| S65, a job without room | S91, a budget held for ever | brought S100 |
| P60, a lost folder in a fork | P90 to P95 | brought P105, whose fix brought P106, and left P100 and P101 |
| R43, a hospital's memory | R70, an absent hospital | brought R80, whose fix left R92 to R95 |
| W180, trained models refused | W190, files that differ from their proof | |
| W131, a model too fine for its table | W170, a bad model in first place | left W200 |

The last fix of each chain has had little or no attack: X70, L120, L121, S100, P100, R73, R81, W190, W200 and W210. They are the first to read again.

## What the fixes cost

Each bug's file has its own cost. These are the ones that users will meet.

- More figures are left out, with the reason. A C-index needs about 200 events. MAE and RMSE can go from an R² of about 0.93, or 0.85 with noise. With noise, AUROC goes if coarse bins hide too much.
- A model of several targets must say the order of its outputs, unless a labelled sample shows it.
- Once most members have been restored, even with nothing lost, a new hospital or one without its data folder needs `report = true` for the older challenges.
- A member on an empty or copied folder starts up to 3 s later while f others are away.
- Receipts of rare outcomes are 20% to 47% larger, and default tables of survival are larger too.
- Heavy models share 640 MiB at a hospital, so they wait for each other.

Three alternating runs of `burst.json`, on a machine of 32 cores that ran nothing else, had no wrong or lost score. The first of 3b10ffc was disturbed by its host. The other two beat every run of the later commit, so a cost of 5% to 8% is likely.

| | 3b10ffc, the end of pass 1 | fdd156e, with most of this pass |
| --- | --- | --- |
| scores an hour | 8,783, 12,223, 12,990 | 11,140, 12,186, 11,553 |
| CPU-seconds a score | 10.5, 8.1, 7.8 | 8.8, 8.3, 8.8 |

The rules and formats changed in place again, and the golden ledger was made again.

## Other runs

| run | commit | result |
| --- | --- | --- |
| `make test` on two cores | 3b10ffc | passed, in 99 minutes |
| `make test` on busy cores | 5524790 | passed, in 24 minutes |
| `make test-e2e`, four times on busy cores | 9769ebb, 3619fb0 | each failed one test, by P105, and no other |
| `wide.json`, beside `make test` | 2c2e0a7 | passed: 58 of 58 scored, and nothing wrong or lost. It took 29 GB of disk. A member reached 1,065 MiB, which [smaller runs](2027-01-05-floods-again.md) explain in part |

Not run: ten passes of the end-to-end tests in a row, `wide-burst.json`, the rush, and `make provable`.
