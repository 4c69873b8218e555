# W6: by default, a score with no proof of inference could win the board and the final

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
A team chose a model that cannot be proved. A friendly hospital with 23% of the records reported that it was right on all of its own. That turned 80% into 84.6%,
and won the final against a proved 83%.

## Cause
Tables defaulted to `inference = "provable"`, and `board.Rank` grouped scores by cohort alone.

## Fix
- Tables default to `inference = "required"`. Images, and tables too wide to prove, still default to `"off"`.
- A board's groups are by cohort and by whether inference is proved, and every proved group comes before every other. The command, JSON (`inference_proved` in each group),
  CSV, the pages and Python all take that order.
- A hospital joins, and reports on, a challenge that does not require proofs only with `allow_unproved_models`. The refusal and `hospital check` say what such models can signal.
  Organisers and members are told when they check or admit such a challenge.

## Tests
`board.TestAScoreThatIsNotProvedCannotWinAFinalOverOneThatIs` was seen to fail without the fix. `board.TestUnprovedScoresComeAfterProvedOnesOverAnyCohort` and
`hospital.TestUnprovedModelsNeedTheOperatorsConsent` are new, and use what the fix added.

Tests that changed:
- `challenge.TestWhichChallengesProveInference` expects the new default.
- `e2e.TestThePagesInABrowser` wanted an unproved score in the same table as a proved one. It now wants it absent there, and present behind the link to the other groups.
- These gained `inference = "provable"` and nothing else: `TestInferenceIsProved`, `TestThePagesInABrowser`, `TestEveryKindOfTargetIsScoredWithProofsAndNoise`, the heavy forests, the tests of
  P1, P3 and S5 on real nodes, `trial`'s `defaultTerms`, `test_published_figures.py`, the fixture of `cli.TestScripts`, and the challenges of `tools/outside` that have a sample.
- These hospitals gained `allow_unproved_models`: all that the lab lays out, those of `institutions.txtar`, and those of `tools/outside`.

## Cost
A model that cannot be proved is refused on default terms. A challenge on images gets only the hospitals that opt in.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading of the ranking, of amendments, and of later challenges on the same records found no way to rank an unproved score first, or to have one run without the hospital's consent.
