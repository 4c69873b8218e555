# F31: two swapped targets of three classes were sent

**Status:** fixed

**Found by:** an independent test of the clients.

## How it showed
An AUROC of 0.498 was published for 0.955, after a false statement of the order.

## Cause
The search for swaps passed over targets of more than two classes.

## Fix
They are compared by how often their class is right. See [W210](W210-a-falsely-stated-order.md).

## Cost
None.

## Tests
`trial.TestTargetsWithoutBinsAndTimesAreHeldAgainstTheLabels` was seen to fail without the fix.
