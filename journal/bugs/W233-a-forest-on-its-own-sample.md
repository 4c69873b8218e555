# W233: a forest that was stopped on its own training records was not told what to do

**Status:** fixed in pass 2

**Found by:** not recorded.

## How it showed
A random forest was fitted on the sample of the rhc study, in 32 bins. It was stopped, since its Brier score there would be 0.0281 for 0.0263, and told that its bins could not show it more closely.
The only advice was `--force`. On the hospitals' records the gap was 0.0002.

## Cause
The bins are fitted to records that the model [cannot know by heart](W66-bins-on-records-known-by-heart.md), and then judged on those that it does. The figures in the message were true, but its last words were only true of the sample.

## Fix
The message says that, and asks for labelled records that the model has not seen. The stop stays, since the program cannot tell such a model from one that is as sure on all records.

## Tests
`trial.TestAModelThatIsStoppedForItsBinsIsToldToTryOtherRecords` holds the words, and was seen to fail with the old message. On real nodes, all three forests that were stopped passed with such records.

## Cost
Of 15 forests on three real tables in 32 bins, three were stopped. None of 34 was in the default bins for exact counts.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading: only the words changed, and the same models are stopped.
