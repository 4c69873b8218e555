# W107: two swapped outputs were scored as they stood

**Status:** fixed in pass 2

**Found by:** a trial as a new user.

## How it showed
In [a trial as a new user](../2027-01-05-new-user.md), a MultiOutputClassifier with two swapped labels was not stopped. Two swapped numbers were never looked for.

## Cause
The libraries keep no names for their outputs, and hospitals go by their places. The program took them to be in the challenge's order unless a sample showed otherwise, which a small or unlabelled one cannot.

## Fix
A model of several targets is not sent until its order is known. The file's outputs may have the targets' names, as Python now gives them for a dict of models. The team may state the order, with `--outputs`, `outputs=` or
`Entry.Outputs`. Or a labelled sample may show it: every two outputs must fit their own truths better than each other's, by four standard errors, and neither may fit worse by itself. That covers labels, classes, numbers and times.
Names in another order are refused, and so is a model that a sample shows to be swapped, whatever the team says. `--force` still sends it.

Of 1,000 simulated models with two swapped labels, none passed, on each of 60, 200, 1,000 and 2,000 records. None passed on shuffled labels either. The earlier check let 124 through on 2,000 records and 423 on 200, in a simulation of its own.

## Tests
`trial.TestAFileOfSeveralTargetsIsStoppedUnlessItsOrderIsKnown` was seen to fail without the fix, in all 18 of its cases that must be stopped. `test_swapped_labels_are_refused_though_the_sample_is_too_small_to_show_it` has lost its mark, and is otherwise as it was.
`test_the_order_of_outputs_must_be_stated_where_no_sample_shows_it` sends fitted models and files through the command line to real nodes, and `TestAModelOfSeveralTargetsMustSayWhatItsOutputsAreFor` is for the Go package. Those two use the new setting, and were not run without the fix.
`trial.TestAUselessOutputLetsNoSwapPassForTheRightOrder` holds the rule to its second half.
`test_two_swapped_labels_that_rank_patients_alike_are_refused` and `test_two_swapped_numbers_are_refused` are from the first pass, and were seen to fail then.

## Cost
A model in the right order must state it if the sample cannot show it. Of the simulated ones, that was 27 in 1,000 on 2,000 records, 101 on 1,000, 617 on 200, and nearly all on 60. The Go package tries no model, and so always needs names.
The file that Python makes of a dict has another name for its output, and so is another submission than before.

## What was tried and failed
Refusing only what a sample shows to be swapped, which was the fix of the first pass.

## Attempts to break the fix
On real nodes, four models in the right order, heavily shrunk or with class weights, were each checked with five samples: the challenge's, and the team's own with no labels, one label, 150 records, or a label as floats. None was refused.
That was before the order had to be known.

The second fix was run on real nodes, with 2, 3 and 14 labels, some with commas, accents or a leading dash. Forests with rotated labels were all stopped, fitted or as files, with the team's sample unlabelled or of 40 records.
One passed: a file whose order the team stated falsely, with an unlabelled sample of its own, for then the challenge's was not read: [W210](W210-a-falsely-stated-order.md). Models in the right order passed, and so did those of one target. Long labels broke a dict: [W162](W162-labels-too-long-for-a-name.md).
The test that lost its mark is otherwise as it was.
