# W27: a board's baseline was wrong without a class, and a model sent again was not the finalist

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
With one of three classes empty, the board gave 0.3333 for a model that ignores the patient, which gets 0.5000. A team sent A, B and A, the final scored B, and nothing had said that it would.

## Cause
The baseline counted classes that a mean passes over. Sending a model again saves nothing new.

## Fix
The baseline counts the classes that have records. With noise it comes from the signed counts, and is left out if they are too uncertain.
`submit` warns if the submission is not the team's entry, and names `final choose`.

## Tests
`score.TestTheBaselineHoldsWhenAClassHasNoRecords` and Python's `test_the_final_takes_the_model_that_was_sent_last_or_says_otherwise` were seen to fail.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
A test with several labels found [S42](S42-baseline-of-an-empty-label.md). The warning of `submit` was only read.
