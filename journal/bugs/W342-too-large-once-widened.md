# W342: a large network was too large to prove once its first layer was widened

**Status:** fixed in pass 3

**Found by:** a hostile reading of the fix of W243.

## How it showed
The fix of [W243](W243-curves-on-thousands-of-features.md) brought it. A network of 660 and 2,600 units on 784 pixels was proved without that fix, and refused as too large with it. One of 660 and 2,000 was proved both ways.

## Cause
Casting a matrix to `float64` counts as work at admission. The package bounded that matrix, and not the rest of the file.

## Fix
It widens nothing in a file of over 1,048,576 weights. Where each target has a model of its own, they share that number equally.

## Tests
`test_a_network_that_is_nearly_too_large_is_proved`, in `python/tests/test_tables.py`, was seen to fail without the fix.

## Cost
W243's first part no longer helps such files. Those that were tried did not need it.

## What was tried and failed
Nothing. Widening still adds to a file's cost, as W243 records, which matters if an organiser sets `max_model_cost` far below its default.

## Attempts to break the fix
Its author's: the networks above and three smaller ones are proved. A file for several targets was not tried at this size.

A second reading of the change found nothing. It ran no more networks.
