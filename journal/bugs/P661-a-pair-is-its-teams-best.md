# P661: the ledger takes a pair for its team's best

**Status:** fixed.

**Found by:** reading the comparison of two models against the rules for second scores.

## How it showed
A proved score replaces an unproved one as a team's best, whatever its merit, and a pair is proved. From then on the pair was what the ledger scored again when a hospital stayed away, and the team's real best fell off the first group.
A pair also replaced a best of version 1, which has no merit on record.

## Fix
`noteMerit` passes over a pair. That is still scored again over a wider cohort, as any submission is.

## Tests
`ledger.TestAPairIsNeverItsTeamsBest`.
