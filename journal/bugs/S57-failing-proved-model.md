# S57: a proved model that failed at a hospital would make it look absent

**Status:** open. If a bug of ours made a proved model fail at a hospital, that hospital would look absent until the score was sealed without it or set aside; no such model is known.

## How it showed
With an error planted in the prover on real nodes, the hospital was absent after its stall time.

## Cause
An unproved model that fails is claimed as an overrun. The ledger ignores that claim on a proved one ([S9](S9-claims-on-proved-models.md)).

## Fix
None.

## Tests
`e2e.TestAProvedModelThatKeepsFailingMakesNoHospitalAbsent` is expected to fail.

## Cost
None.

## What was tried and failed
Nothing was built, since the ledger cannot tell a hospital whose prover fails from one that says so. Three rules were considered:
- Taking the claim as for other models is S9 again: one liar cuts its whole cell out of a rival's score.
- Leaving out only that hospital lets it drop any proved result that it dislikes, for nothing. Absence is the one price of that now.
- Taking claims once most hospitals have made them would cover a model that fails everywhere, but not one that fails on some records. It needs new state on the ledger.
