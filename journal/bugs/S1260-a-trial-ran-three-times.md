# S1260: a team's trial ran a model of images three times on the same sample

**Status:** fixed

**Found by:** looking for the cause of [the slow trials in `team-on-dsl`](../2027-01-08-models-on-narrow-lines.md).

## Cause
A trial needs the answers that hospitals would count, those to fit bins to, and the team's own. For a table those come from three sets of records. For images and bundles all three are the sample, and each was run apart.

## Fix
Each set is run once. On two busy cores, `model check` of a small convolutional network on 200 images of 3 × 224 × 224 took 8.5 s and 13 CPU-s, where it took 29.6 and 39. Its output was the same. Each is one run.

This does nothing for `team-on-dsl`, whose model is of a table. Such a check takes 0.3 CPU-s, in three sandboxes. On two cores beside twenty busy process groups it took 3.7 to 4.3 s, which is about its fair share of them.
So we infer that the slow trials waited for cores, and found no wait of our own in them.

An independent reading found that no figure or warning can change: results are kept for one set in one trial, nothing writes to them, and warnings still come from one reading of the team's own answers. The package's tests passed.

## Tests
The test was seen to fail, with three runs. [K6](K6-the-sandbox-runs-another-graph.md) has since added one without the guards, and it is now `trial.TestATrialRunsAModelOnceWithTheGuardsAndOnceWithoutOnASampleOfImages`.
