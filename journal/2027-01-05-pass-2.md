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
| P60, a lost folder in a fork | P90 to P95 | brought P105, and left P100 and P101 |
| R43, a hospital's memory | R70, an absent hospital | brought R80, which is open |
| W180, trained models refused | W190, files that differ from their proof | |
| W131, a model too fine for its table | W170, a bad model in first place | left W200 |

The last fix of each chain has had little or no attack: X70, L120, L121, S100, P100, P105, R73, R81, W190, W200 and W210. They are the first to read again.

## What the fixes cost

Each bug's file has its own cost. These are the ones that users will meet.

- More figures are left out, with the reason. A C-index needs about 200 events. MAE and RMSE can go from an R² of about 0.93, or 0.85 with noise. With noise, AUROC goes if coarse bins hide too much.
- A model of several targets must say the order of its outputs, unless a labelled sample shows it.
- Once most members have been restored, even with nothing lost, a new hospital or one without its data folder needs `report = true` for the older challenges.
- A member on an empty or copied folder starts up to 3 s later while f others are away.
- Receipts of rare outcomes are 20% to 47% larger, and default tables of survival are larger too.
- Heavy models share 640 MiB at a hospital, so they wait for each other.

The rules and formats changed in place again, and the golden ledger was made again.
