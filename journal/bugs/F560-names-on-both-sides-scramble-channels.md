# F560: with names on both sides of a table, channels were scrambled again

**Status:** fixed

**Found by:** an independent attempt to break the fixes of F469 and F515.

## How it showed
With channels as rows and columns named `day1` and `day2`, 0.700 was published for 0.956.

## Cause
F515's fix guessed which side has the channels, and checked only that one.

## Fix
Both sides are checked. Rows are exempt only if they have no names, or if some patient has one name twice.

## Cost
Steps whose names differ between patients, and never repeat, must be given as arrays. One case of F515's test is now refused for that.

## Tests
`test_a_series_keeps_its_channels_in_order` was seen to fail without the fix.
