# F610: Python refused right models for how they rank shuffled records

**Status:** open

**Found by:** an independent test of the clients.

## How it showed
With `inference = "off"`, a default discriminant analysis of the breast cancer table was refused, whatever `sample=` was given. Version 2 published 0.9945 for its 0.9944.
Where the challenge's sample was shuffled, so were a logistic regression and an MLP.

## Cause
The runtime ties risks near 0 and 1. A model that weighs related features against each other is sure of most shuffled records, and of few real ones.
The share of sure records was taken on the check's own shuffled records, and a shuffled public sample overruled the team's real one.

## Fix
In part. If a model predicts a sample's labels beyond chance, and is sure of at most a quarter of it, only such real samples judge the ties.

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

Not tried: to keep sure risks apart in every file, as for naive Bayes. That would change the bytes of most models.

## What is left
With only a shuffled sample such a model is still refused, since nothing tells it from one that would be published up to 0.11 too low. The error now asks for real records, and those do help.

## Tests
`test_sure_risks_are_refused_only_if_their_order_counts` was seen to fail without the fix, in its four cases of right models. The one with only a shuffled sample is marked.
