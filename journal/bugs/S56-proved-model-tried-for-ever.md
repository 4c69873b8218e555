# S56: a proved model that failed at a hospital was tried for ever

**Status:** fixed in pass 1

**Found by:** an attempt to break the fix of S5.

## How it showed
With an error planted in the prover, a hospital tried one model 7,683 times in a simulated day. No model is known that fails so by itself.

## Cause
The fix for [S5](S5-failing-model.md) bounded only errors of the sandbox.

## Fix
Errors in admitting a model, in proving it, and refusals of its report get the same rests, and the model is given up after half a day, until a restart. Trouble with fetching it is still waited out.

## Tests
`hospital.TestAProvedModelThatKeepsFailingIsNotTriedForEver`, seen to fail without the fix. No test covers admission or refusals.

## Cost
Once the cause has passed, the next try can be a tenth as long away as the failures lasted.

## What was tried and failed
Nothing. The hospital could still look absent: see [S57](S57-failing-proved-model.md).

## Attempts to break the fix
By reading only. An outage of the members is waited out, for a coin and for a report, and so starts no rests. Nor does a proof that is ended to let another go first.
