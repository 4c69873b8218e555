# W210: a team's own sample hid a swap that the challenge's sample shows

**Status:** fixed

**Found by:** an attempt to break the fix of W107.

## How it showed
In an attack on [W107](W107-swapped-outputs.md), a file had two labels swapped, and its team stated the challenge's order. With the challenge's sample it was stopped. With an unlabelled sample of the team's own it was sent.

## Cause
The program read the challenge's sample only if the team gave none. Python already looked at both, but only for a fitted model.

## Fix
For several targets, `submit` and `model check` also look for swapped labels in the challenge's sample, if they are connected and can read it.

## Tests
`test_the_challenges_sample_shows_a_falsely_stated_order_though_the_team_has_its_own` was seen to fail without the fix.

## Cost
Such a team downloads the challenge's sample, and its model is run on that too.

## What was tried and failed
Nothing.

## Attempts to break the fix
By running: a number or a time that was swapped with a label passed on any sample, and `model check` did not read the sample beside a challenge's file. Those are [W232](W232-swapped-numbers-with-a-stated-order.md).
By reading: `--risks`, and `--bins` without `--force`, still run the check. It is skipped without a word if the challenge's sample cannot be fetched, and the team's statement then stands.
A team's unlabelled sample also keeps the challenge's from showing that a single time's risk is the wrong way round. Its C-index is then true of the file, so that was left.

## What was left, and is now fixed
A failure to fetch or read the challenge's sample now stops the command. That sample is also read for a single time, and shows a risk that runs the wrong way. Targets without bins, or of over two classes, are compared by how often their class is right.
`trial.TestTargetsWithoutBinsAndTimesAreHeldAgainstTheLabels` was seen to fail without the last two. No test makes the fetch fail.
