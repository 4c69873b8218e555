# M7601: after a comparison, an earlier submission was called the team's latest

**Status:** fixed

**Found by:** an independent test of the board's pages, and again by reading them against that test's list.

## How it showed
A team sent a model and then a comparison. Its page and `status` said that the model counts in the final "as the team's latest". The right submission counted.

## Cause
The page had been mended, with a test that sent no comparison. It then came to share the words of `status`, and the test was changed to match.

## Fix
Those words say "the team's latest single model".

## Tests
`web.TestAComparisonIsFoundAndNumberedAndNoEarlierModelIsCalledTheLatest`, in a browser.
