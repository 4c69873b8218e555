# Y15: the test of a wiped member no longer wiped it

**Status:** fixed

**Found by:** a comparison of the tests of versions 1 and 2.

## How it showed
`e2e.TestAWipedMemberNeitherVotesNorAnswersUntilItHasTheBlobs` deleted only the blobs, and wrote the mark `rebuilding` itself.

## Fix
It empties the folder, and lets the member join while its calls for evidence hang. The rest of the test is unchanged, and passes, so no bug was behind it.
