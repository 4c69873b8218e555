# Q22: with `join_with_gaps`, a removal can drop the only copy of a model

**Status:** open. The setting lets a removal go ahead though those who stay lack something. Set it only for what is lost for good, and take it out afterwards.

**Found by:** a reading of the promises against the other pages.

## How it showed
Four of five members lost their models and had the setting. The fifth was down, with the only copy, and was removed. Promise 287 allows that for a newcomer, but 481 has no exception.

## Cause
A newcomer and a member that stays get ready by the same code, and neither can tell a member that is down from one that is gone.

## Why it is open
No fix was built. Ignoring the setting in a removal is simple. But one blob that is lost for good would then stop every removal, even a liar's, and the member's guide gives the setting for just that case.

## Tests
`e2e.TestARemovalWaitsForEveryBlobWhateverANewcomerMayGoWithout` is marked.
