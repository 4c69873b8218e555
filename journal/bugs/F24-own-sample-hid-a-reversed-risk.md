# F24: a team's own sample hid a survival risk that ran the wrong way

**Status:** fixed

**Found by:** an independent test of the clients.

## How it showed
A C-index of 0.20 was published.

## Cause
The challenge's sample was read only for several targets, and the direction was not checked on it.

## Fix
It is read for a time too, and the direction is checked. See [W210](W210-a-falsely-stated-order.md).

## Cost
Such a team downloads the sample.

## Tests
`trial.TestTargetsWithoutBinsAndTimesAreHeldAgainstTheLabels` was seen to fail without the fix.
