# R120: a member that was behind an amendment refused good models

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of X80.

## How it showed
An attempt to break the fix of [X80](X80-a-stopping-member-refuses-good-models.md) found it. In a test of one member's API, an amendment raised the limit on a model's size, and the member had yet to run that block.
It refused a model within the new limit as `bad_model`, both when that was submitted and when it was uploaded. A client believes that from f+1 members, so one slow member and f liars would make it final. That was not run with a client.

## Cause
A member lets a refusal stand only once it knows that it is current. `bad_model` was exempt, as one that no later state could change. An amendment can.

## Fix
Before it refuses a team's model, a member confirms that it is current. If the challenge has been amended since it began to judge, it answers as one that is unavailable, and the client tries again.

## Tests
`api.TestAMemberThatIsBehindAnAmendmentRefusesNoModelByTheOldLimits` was seen to fail without the fix, for both calls.

## Cost
Each refusal of a model takes a poll of the members. While there is no quorum, a team with a bad model is told `unreachable`, and may upload a large one again before it hears why.

## What was tried and failed
Nothing.

## Attempts to break the fix
Only its author's, by reading. No model is admitted twice in one call, and a challenge has at most 32 amendments, so none can keep a bad model from its refusal. A refusal of a relayed model reaches no team.

A second reading found nothing. The height is read before the model is judged, an amendment bears the height of its block, and only an amendment changes a limit. Every refusal of a model in `Submit` and `Upload` takes this way,
also the one that takes the place of `quota`. The new answer travels as unavailable, so the client does not remember it as a refusal. A member keeps no refusal from one call to the next. The test passed three times with `-race`.
