# D3: statuses misstated a submission's part in the final

**Status:** fixed

**Found by:** an independent test of the sealed final.

## How it showed
After the close, one that the leaderboard had scored said for good that it counted and would be scored, even off the shortlist, and never named its finalist. One that was set aside after its finalist's seal said that the team had no score.
Before the close, a team whose choice was set aside was told to send another, which would not have counted, and was offered a submission that had been set aside.

## Cause
Only a submission that was saved for the final looked up its finalist, and the words took no account of a choice or the close.

## Fix
Every submission looks it up after the close, and the words follow.

## Tests
`mixed.TestSealedFinalsWithEveryOtherFeature` and `mixed.TestASubmissionThatIsSetAsideAfterItsFinalistWasSealed`.
