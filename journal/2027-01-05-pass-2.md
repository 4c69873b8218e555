# Correctness, pass 2

This is the second of four passes. It took the 19 bugs that [pass 1](2027-01-05-pass-1.md) left open, read that pass's fixes afresh, and then had each batch of its own fixes attacked.
Each bug has a file in [bugs](bugs), and those that are open are the README's [known issues](../README.md#known-issues). In all, 155 were fixed, and 25 are open.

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
A later run found that members which are stopping refused good models (X80).

Late in the pass, a restored ledger was seen to halt for good with nobody lying (L130). Honest use took a member to 1,254 MiB (R101, narrowed) and a hospital to 2,609 (R91).
Default bagging was proved though it differed from its file (W260), times from monthly visits biased a C-index (W251), and a ranked RMSE was 41% too high (W270).

## Fixes that broke something

As in pass 1, most batches brought bugs of their own.

| the fix of | brought or left | and the fix of that |
| --- | --- | --- |
| X53, a liar's late choice | X55, a halt; X56; X57 | left X70, another halt |
| L112, a lock without its proof | L120, a way to a fork | |
| L130, a lock on a lost block | L140, a fork; L141 and L143, halts; L133 and L142, which are open | left L150 and L152 |
| S65, a job without room | S91, a budget held for ever | brought S100 |
| S110 and S111, one party's claims | S121 and S122 | left S131, which is open; S120's brought S130 |
| P60, a lost folder in a fork | P90 to P95 | brought P105, and each of five more batches had bugs: P106, P110 and P111, P120 to P123, P130 to P136, P140 and P141 |
| R43, a hospital's memory | R70, an absent hospital | brought R80, whose fix brought R92 to R95 |
| R91, tables in memory | R130, a full disk | |
| R100, running totals | R110, one report holds up other sums | left R121 |
| W180, trained models refused | W190, files that differ from their proof | left W221 |
| W191 and W242, files that differ from their proof | W243, W244, W291 and W292, honest models refused | |
| W131, a model too fine for its table | W170, a bad model in first place | left W200 and W230, whose fix brought W250 |
| W272, a blind model ranked first | W280, one wild model takes others' ranks | |

L142 is a fork that the fix of L130 made possible. That fix stays, since the halt needed no liar and had no way out, and the fork takes more than f lost disks in one round and a block that is held back.

**How members learn of a restore has had a bug in every batch,** and P101, P134, P135 and P142 are open in it. Members infer it from each other's word. The next attempt should replace that with an entry on the ledger,
as [P101](bugs/P101-a-member-misses-a-restore.md) sketches, and not mend it once more.

The fixes of P140 and P141 have had no attack but the outside check. W280, W290, W292, R120, R121, R130 and S130 have had a second reading and little more. They are the first to read again.

## What the fixes cost

Each bug's file has its own cost. These are the ones that users will meet.

- More figures are left out, with the reason. A C-index needs about 200 events. MAE and RMSE can go from an R² of about 0.93, or 0.85 with noise. With noise, AUROC goes if coarse bins hide too much.
- A model of several targets must say the order of its outputs, unless a labelled sample shows it.
- Once most members have been restored, even with nothing lost, a new hospital or one without its data folder needs `report = true` for the older challenges.
- A member on an empty or copied folder starts up to 3 s later while f others are away.
- Receipts of rare outcomes are 20% to 47% larger, and default tables of survival are larger too.
- Heavy models share 640 MiB at a hospital, so they wait for each other.
- A hospital keeps tables beyond 64 MiB unencrypted in its data folder while it runs. It refuses wide Parquet files with very large row groups, such as pandas writes by default for 200,000 records of 200 features, and says how to save them again.
- One or two in a hundred of the honest conversions that were tried have lost their proof, mostly small soft votes and networks on thousands of features. The 26 ordinary tabular models have not.
- Wide tallies are decrypted one at a time.

Three alternating runs of `burst.json`, on a machine of 32 cores that ran nothing else, had no wrong or lost score. The first of 3b10ffc was disturbed by its host. The other two beat every run of the later commit, so a cost of 5% to 8% is likely.

| | 3b10ffc, the end of pass 1 | fdd156e, with most of this pass |
| --- | --- | --- |
| scores an hour | 8,783, 12,223, 12,990 | 11,140, 12,186, 11,553 |
| CPU-seconds a score | 10.5, 8.1, 7.8 | 8.8, 8.3, 8.8 |

The later fixes showed no cost in three more alternating runs, which were noisy. Again no score was wrong or lost.

| | c9a298e | 1cc21f8, with every fix of this pass |
| --- | --- | --- |
| scores an hour | 9,395, 9,395, 9,534 | 9,363, 8,804, 11,351 |
| CPU-seconds a score | 9.9, 9.8, 9.6 | 9.8, 10.2, 8.7 |

The rules and formats changed in place again, and the golden ledger was made again.

## Other runs

| run | commit | result |
| --- | --- | --- |
| `make test` on two cores | 3b10ffc | passed, in 99 minutes |
| `make test` on busy cores | 5524790 | passed, in 24 minutes |
| `make test-e2e`, four times on busy cores | 9769ebb, 3619fb0 | each failed one test, by P105, and no other |
| `wide.json`, beside `make test` | 2c2e0a7 | passed: 58 of 58 scored, and nothing wrong or lost. It took 29 GB of disk. A member reached 1,065 MiB, which [smaller runs](2027-01-05-floods-again.md) explain in part |
| `make test`, at a load of about 400 | c9a298e | **failed** one test, which goes by the clock and fails on starved cores with no lie at all: see [S8](bugs/S8-queue-after-a-lie.md#tests). It is unchanged |
| `make test` on busy cores | a1bdfd4 | **failed** by L143 or L153, which are fixed |
| `make test` on busy cores | 36bf5b5 | **failed**, since a planted bug quoted code that R101 had changed. It is planted anew |
| `make test-e2e`, ten times running on busy cores | c9a298e to 1a2f809, each on the latest | all passed |
| `make test`, three times running from clean clones, which overlapped | 4fa38b6, 1cc21f8, f77ffbc | all passed, in 42, 34 and 30 minutes |
| `make demo` | 6edbdfb | passed |
| `make provable` | 1a2f809 | 123 of 124 proved, with 26 of 26 on each table. The other is W97 |
| 3,000 fresh worlds of `mixed` | the final rules | held: see [the seeds](2027-01-05-rules-again.md#a-fifth-reading) |
| the outside check, all 82 scenarios with a fresh seed | 440642f, which has the last fix | all held |

Not run on the final code: `make test` on two cores, `wide.json`, `desk-private-faults.json`, the whole of `make test-planted`, and the outside check's older seeds. Never run: `wide-burst.json` and the rush.
