# Files that are not their integer models

> **Superseded in part.** The bound for deep networks was [attacked and changed](2027-01-04-deep-drift.md).

**The problem.** One file was proved at an AUROC of 0.877, and scored 0.116 in ONNX Runtime. It adds 2^40 to each feature and takes it away again, which is nothing when
the formulas are multiplied out, and wipes the feature out in a float32. We wrote 14 such files, with underflow, overflow, leaves that cancel, and scores too small for a softmax. The old rule proved 10, and
refused the other 4 only for their shapes.

**What we do.** Tracing keeps a running bound on the file's own rounding error. That and the integer model's rounding are weighed by their effect on the scores, and a model is not proved if
the total is large. A team can also export the integer model, which is the thing that a score certifies.

**Large beside what?** A limit in logits fails both ways: a team can scale its scores down, and on the default scale of ±8,000 an honest model's worst error is large, at records that nobody has.
So the error is compared with the scores' spread at 32 probe records. That alone can be diluted by a large unit that real records leave at 0, so the error from the file's constants also has an absolute limit.

## What we tried for deep networks

A true worst case grows by about the root of the width in every layer, for honest networks too, so it is kept for one hidden layer only. Beyond that:

| option | result |
| --- | --- |
| Carry errors forwards, and let them cancel as far as the signals do | Honest networks of 12 layers reached 1.4 to 7.4 times their spread. |
| The same, with a ReLU halving an error | Honest ones fell to about 0.03 to 0.17, and our file that averages its gap over 30 layers was proved. |
| Go backwards, with true sensitivities at the probes, and add the errors' sizes | All 14 refused, but honest convolutional networks reached 0.4 to 11. |
| **The same, adding squares** | All 14 refused. Our 33 ordinary entries stay under 0.007, where 0.0625 is allowed. Those with no hidden layer stay under 0.0006, where 0.0039 is. |

We took the convolutional networks' large figures for slack in the bound. Much of them was real: their weights had about 7 bits. See [one integer model](2027-01-04-one-integer-model.md).
The limit on constants was first measured at a record of zeros, which refused honest networks with a calendar year among their features, 400 standard deviations away.
And probes that were spread over the default scale missed every threshold of a single tree, so a third of them now lie beside thresholds.

## What is left open

- Admission does not know where real records lie. A file that scales its scores down and adds a large idle unit can still differ from its integer model. An honest model on the default scale
  looks the same, when one feature is near 0.002 and another near 1,000. A challenge's sample would tell them apart, but a team can read the sample too.
- For deep networks the figure is an estimate. A file could open its gates on real records and never all at once on the probes.
- It errs the other way too. Networks of 16 layers with batch normalisation were refused, at 0.12 to 0.3. So was one of 10 layers of 128 on the default scale,
  whose features were as small as 0.002. Plain networks of 20 layers were proved.
