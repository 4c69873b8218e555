# S114: the driver of every feature could stop in the middle of a key generation

**Status:** fixed in pass 2

**Found by:** a run of the mixed worlds on fresh seeds.

## How it showed
One fresh world of 2,000, with the seed 473211347260, failed with "unfinished business": a key generation was still open at the end.

## Cause
The test was wrong. Its members deal in each turn with a chance of a half, and it took ten turns with no change of state for rest. A trace showed that nobody had sent a deal in the last twelve.

## Fix
Only the test changed. It is not at rest during a key generation or a change of members. One that never ends fails as "the ledger never comes to rest", so an unfinished handover, which it overlooked, now fails too.

## Tests
Tests that changed: `mixed.TestEveryFeatureTogether`, and the two that share its driver. They draw as before, and at most play on for longer. That seed is now among the usual ones, and fails without the change.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
The fresh worlds [that followed](../2027-01-05-rules-again.md#a-third-reading) ran with it.

An independent review checked the change, and found the mistake real and the driver as strict. With the old driver that seed fails at turn 227, and a trace shows no deal sent after turn 214. With the new one, members deal again at turn 228 and the world holds.
With deals stopped for good it still fails, and with handovers stopped it fails as "the ledger never comes to rest". No check was removed, and the new condition draws nothing.
