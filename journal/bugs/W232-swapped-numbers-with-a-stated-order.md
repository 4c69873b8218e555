# W232: a swapped number or time was sent if its order was falsely stated

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of W210.

## How it showed
In an attack on [W210](W210-a-falsely-stated-order.md), a file gave a label and a number in each other's places, and its team stated the challenge's order. A sample of 2,000 showed the swap, and it was not stopped.
Nor was a time. And `model check` with a challenge's file and `--sample` passed swapped labels that `submit` would stop.

## Cause
Only pairs of labels were looked at once an order was stated. Offline, the sample beside the file was read only if the team gave none.

## Fix
Where one of two targets is a number or a time, the ranks of each truth are set against those of each output. A cycle in which each fits another's better by four standard errors stops the model.
Offline, the sample beside the file is looked at as the challenge's is online.

## Tests
`trial.TestAFileOfSeveralTargetsIsStoppedUnlessItsOrderIsKnown` has two more cases for each kind, and was seen to fail for a time and a number without the fix.
`test_the_sample_beside_a_challenges_file_shows_a_falsely_stated_order` was seen to fail without it too.

## Cost
None for a model in the right order. A target with more than two classes is still taken on the team's word.

## What was tried and failed
Nothing.

## Attempts to break the fix
A second reading found the changed test as strict. Its nine cases, their seeds and what they ask are the same, and two are new. With the old `order.go` it failed for the time and for the number.
By reading: a model in the right order is stopped only if each of two truths fits the other's output better, so one useless or constant output cannot do that. A label without bins is taken on the team's word too.
