# Refusals in a rehearsal

## The problem

All six real sites of the RAND Health Insurance Experiment were refused as recognisable ([P9](bugs/P9-recognised-hospital.md)), though the sample came from their own pool. A rehearsal overruled that in silence,
so an organiser learnt of it only once the terms were fixed, when overruling was all that was left.

## What was wrong first

A coarser scale cured nothing. The check compared values as they are in the file, and models see them rounded. It now compares what models see.

## The options

| question | option | verdict |
| --- | --- | --- |
| where refusals come from | each hospital's own `check`, against the running rehearsal | Takes a consortium for each try of a scale. Not built. |
| | **the same functions, with no ledger** | 0.2 s for the six sites. It leaves out what depends on a hospital's other challenges, and on teams. |
| what to change | every column that is named | Some are named and harmless by themselves. |
| | **the most telling, one step at a time, and then back as far as can be** | On RAND, three scales and one feature of nine. `educdec` is named at two sites, and needs no change. |

A scale's steps are powers of ten, so there are few to try. A feature is left out once nine tenths of the sample would have one value. No scale hides another unit, or a gap that only one site has.

The cures are fitted to the very check that they then pass, on the same records. They remove what that classifier finds, and prove nothing about another.
