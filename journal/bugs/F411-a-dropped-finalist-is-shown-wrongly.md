# F411: a dropped finalist was shown as set aside, and its final never looked over

**Status:** fixed

**Found by:** an independent attempt to break the fix of S10.

## How it showed
A hospital failed on one finalist and then renounced its key, so the rules dropped that finalist. `final show` said that it "was set aside", though no member had approved that. With nothing pending, the final's page said that the ranking may still change.

## Cause
The command took any finalist that will have no score for one that was set aside. The page expected a score of every team, after a real set-aside too.

## Fix
The command goes by the stage that `status` shows, and has `dropped` beside `set_aside`. The page expects only the scores that are published or pending.

## Cost
None.

## Tests
`web.TestAFinalDoesNotWaitForAFinalistThatWillHaveNoScore` was seen to fail before, and `teamcmd.TestAFinalistThatTheRulesDroppedIsNotShownAsSetAside` with the two stages taken as one.
