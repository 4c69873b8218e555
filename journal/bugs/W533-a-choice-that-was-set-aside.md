# W533: `final choose` confirmed a submission that had been set aside

**Status:** fixed in pass 4

**Found by:** an independent test of the clients and the readers of files, on real nodes.

## How it showed
A team chose submission 2, and the members set it aside. `final choose 2` then said that the team sends it to the final, and so did `final show`.
Such a finalist is set aside at the close, so the team would have had no final score.

## Cause
The ledger refuses a new choice of such a submission. But the client sends nothing if the ledger holds that choice already, and it checked no more than that.

## Fix
Before it confirms a choice, the client reads the submission and the challenge. It refuses if the one was set aside or the other withdrawn.
`final show` and the team's page say if the team's entry was set aside, whether it was chosen or is the latest. The ledger's rules are unchanged.

## Tests
`client.TestAChoiceThatCanGiveNoScoreIsNotConfirmedAgain` and `web.TestNoPagePromisesAFinalScoreThatWillNotCome`, both seen to fail without the fix, and `internal/cli/testdata/final.txtar`.
The first case was run again, and the choice was refused.

## Cost
`final choose` makes two more reads, and `final show` with a key makes one. Its JSON has a new field, `entered_set_aside`.

## What was tried and failed
Nothing.

## Attempts to break the fix
An independent attempt on real nodes set aside one team's choice and another's latest, and `final choose` refused both, while `final show` and the teams' pages said so.
A new choice was then scored in the final, and a sound choice was confirmed again, before the close and after it.
