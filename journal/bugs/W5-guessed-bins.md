# W5: bins that were guessed put AUROC far off

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
A submission with no bins got standard ones, and an AUROC of 0.5000 (0.4999 to 0.5001) for a true 0.85. With no sample, bins were fitted to made-up records, and missed by up to 0.02.
With no sandbox, a raw logit was sent.

## Cause
The program guessed where it lacked records.

## Fix
- The ledger refuses a submission that leaves its bins out. The made-up records are deleted, and `submit` says what to give it.
- `--force` still sends such a model, with the bins waived. Its records are counted in placeholders, which have the old edges, and no figure or curve rests on those.
- The trial stops a gap of 0.002 in AUROC, 0.01 in average precision or 0.001 in the Brier score, if it is more than chance on that sample. With no runtime, it looks for a raw logit in the integer model. So does the Go package.
- AUROC's interval widens with what the bins leave unordered. With noise, bins that leave over 0.15 open give no figure.

What remains with the 32 bins of a challenge with noise is W31.

## Tests
`score.TestASubmissionWithoutBinsIsRefusedOrGetsItsAUROC` and `nosandbox.TestARawLogitIsStoppedWithoutASandboxToo` were seen to fail. `score.TestASubmissionThatWaivesItsBinsGetsNoFigureThatNeedsThem` is new.

Tests that changed:
- `Client.Submit`, the helpers and tests that build a submission, the checker, and the benchmark's malformed models waive their bins, and so are counted as before.
  `TestThePagesInABrowser` and the two tests of every kind of target read an AUROC, and bring those edges as their own.
- `TestInferenceIsProved`, `institutions.txtar`, `offline.txtar`, `up.txtar` and the systemd guest gained `--sample`. `offline.txtar` expects no trial without one. Three end-to-end tests of `submit` gained `--force`.
- Python's consortiums of two classes have a sample. `test_without_a_sample_…` wants a refusal, and then 0.002 where it had 0.004.
- `trial.TestAScoreThatWouldBeFarOffIsStopped` lost its case of no sample. `binning`'s tests of several tables no longer fall back on standard bins.

## Cost
A team needs records or risks to get an AUROC. `model check` does not run a model without records.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading fitted 4 to 64 bins to unlabelled samples that were tiny, shifted, too narrow and too wide. AUROC's interval held in all but one case, with 4 bins.
Those of average precision and the Brier score often missed, which is W55. With exact counts such figures are still given, with those wider intervals.
