# F95: swapped masks passed if one had more regions

**Status:** fixed

**Found by:** an independent attempt to break the fixes of conversions and masks.

## How it showed
A Dice of 0.21 was published for 1.

## Cause
Such pairs were not tried.

## Fix
They are swapped in the first regions, as many as both have.

## Cost
None.

## Tests
`test_masks_are_sent_only_in_a_known_order` was seen to fail without the fix.
