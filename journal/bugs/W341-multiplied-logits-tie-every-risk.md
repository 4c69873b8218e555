# W341: multiplied logits could give every patient a risk of 0

**Status:** fixed in pass 3

**Found by:** a hostile reading of the fix of W222.

## How it showed
The fix of [W222](W222-a-model-that-learnt-nothing.md) brought it. Jobs were run in the clear on made-up tables of 3 to 64 features, with scalings up to 100,000 on features from 0 to 30.
One logistic regression with the default settings learnt risks of 0.114, and an AUROC of 0.78. Its logits were multiplied by 64, and the file was admitted with a proof.
That file and its integer model gave every record a risk of 0, and so an AUROC of 0.5. Another file gave 0.998 where 0.512 was learnt. Both had been refused a proof before.

## Cause
The factor multiplies the bias too. The limits of drift are in logits, and do not see that a `float32` has no room for risks so near 0 or 1.

## Fix
No factor is tried that would take the logits more than 2 apart, about the challenge's threshold, for the record in the middle of the scales. Such scores hardly vary, so that record stands for all.

## Tests
`export.TestMultipliedLogitsTakeNoRiskNearZeroOrOne` was seen to fail without the fix, for the weights of both jobs.

## Cost
Those models are refused a proof again, which is W222. Of some 260 jobs on the digits and on breast cancer, seven needed a factor, and their logits were well within this limit.

## What was tried and failed
A limit on the factor alone was not built: even 2 would take a learnt risk of 0.047 to 0.0025.

## Attempts to break the fix
Its author's. 30 of 432 such jobs still get a factor. In 28, the integer model's AUROC is within 0.002 of that of the file without one.
In the other two it is within 0.004. Their learnt risks all lie within 0.00002 of one half, where a `float32` ties many of them.

A hostile reading exported 300 logistic regressions with small random weights, at thresholds of 0.1, 0.3 and 0.5, and 37 got a factor. On 500 records each, the file's risk was within 6e-8 of
the learnt logit multiplied about the threshold, as the documents say. No logit was over 0.51 from the threshold's. It found nothing, and tried no networks and no more than two classes.
