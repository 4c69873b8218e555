# D2: a repeated submission was said to count while an earlier choice took effect

**Status:** fixed

**Found by:** an independent test of the sealed final.

## How it showed
A team gave up on `final choose 1`, and sent its latest model again. It was told that this counted. Submission 1 did.

## Cause
The client voids the next sequence number and reads the status. If the old choice used that number first, the status could be read in the block before the choice took effect.

## Fix
The client voids another number while the team has a choice that has yet to take effect.

## Tests
`client.TestARepeatIsNotSaidToCountWhileAnEarlierChoiceTakesEffect`.
