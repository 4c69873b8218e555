# W8: a proved score named a file that gives the opposite class on every record

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
Three small files were admitted as proved, and gave another class than was scored to 39%, 76% and 100% of the records. Two files of over 25 layers were known to differ too.
The score and `verify --model` said that the counts were that model's results.

## Cause
What is proved is the integer model. Admission bounds how far the file can drift from it, but does not know where real records lie, so no such bound is sound.

## Fix
- Nothing calls a file proved any more. A score's words, the step "inference", the list of what a receipt does not prove and the board all say that the score is the integer model's,
  and that only the export is sure to behave like it. A checked receipt has that model's digest as `integer_model`.
- Admission also refuses the three files: a part of a softmax, a comparison that rounding decides at most probes, and a drift far larger than the scores near the origin.
  Those checks are a second line, which a determined team can pass. The deep files still pass them.

## Tests
`quantize.TestAFileThatGivesTheOppositeClassesIsNotProved`, `TestALogitThatIsDroppedAfterASoftmaxCannotChangeTheFilesClass` and `TestRoundingCannotFlipAComparisonForMostRecords` were seen to fail.

Tests that changed: `e2e.TestInferenceIsProved` wants "the integer model's results", and that `verify --model` says the file is not proved.

## Cost
A few more kinds of file cannot be proved.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading converted 270 untrained networks of 1 to 12 hidden layers, with three activations and three kinds of start. The new check of drift refused none.
Scores, receipts and boards say nothing false of the deep files. The page's verifier, the demo, the template and three documents still spoke of "the model's results", and now say the integer model's.
