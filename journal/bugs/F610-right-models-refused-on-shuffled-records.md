# F610: Python refused right models for how they rank shuffled records

**Status:** fixed

**Found by:** an independent test of the clients.

## How it showed
With `inference = "off"`, a default discriminant analysis of the breast cancer table was refused, whatever `sample=` was given. Version 2 published 0.9945 for its 0.9944.
Where the challenge's sample was shuffled, so were a logistic regression and an MLP.

## Cause
The runtime ties risks near 0 and 1. A model that weighs related features against each other is sure of most shuffled records, and of few real ones.
The share of sure records was taken on the check's own shuffled records, and a shuffled public sample overruled the team's real one.

## What was tried
Nine kinds of model were fitted on 60 to 284 records of eight tables, with the runtime's rounding simulated. On other records, it cost 524 of them at most 0.002 of AUROC, and 98 over 0.005.

| Beside a shuffled public sample | of the 524, refused | of the 98, passed |
| --- | --- | --- |
| own sample of other records: before | 94 | 0 |
| as fixed | 66 | 0 |
| own sample of the training records: before | 92 | 0 |
| as fixed | 61 | 0 |
| with a half for the quarter | 45 | 3 |
| no own sample: before, and as fixed | 83 | 1 |
| with shuffled labels taken to excuse the ties | 43 | 27 |

## Fix
The file keeps the order of sure risks, and no tie is excused: see [the decision](../2027-01-10-a-team-states-what-its-model-means.md). An earlier fix in part, of which the table above tells, let real samples judge the ties.

## Tests
`test_sure_risks_keep_their_order`, with the case of only a shuffled sample.
