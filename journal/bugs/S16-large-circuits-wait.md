# S16: one team's large circuits more than double an honest wait

**Status:** open. A team that spends its quota on the largest provable models can delay other teams' large models, and a final, until its own proofs are done; small models do not wait for them.

## How it showed
By reading, and in simulated time: behind twenty proofs of 20 s, one of 5 s waits over six minutes.

## Cause
A hospital holds one large circuit at a time, to stay within its memory ([R5](R5-small-files-large-circuits.md)), and takes them in nearly the ledger's order.

## Fix
None yet.

## Tests
`hospital.TestOneTeamsLargeCircuitsAtMostDoubleAnothersWait` is expected to fail.

## Cost
None.

## What was tried and failed
Nothing was built. Two ways were considered:
- Taking teams in turn would cut the wait to one hostile proof, which can still be far more than double. And the ledger takes a delivery that passes over much older work for no progress, so it could make an honest hospital absent.
- Pausing the hostile proof would keep the promise, but needs two large circuits in memory, which can take 1.4 GiB each.
