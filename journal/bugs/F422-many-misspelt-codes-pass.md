# F422: many misspelt codes passed, since each was judged alone

**Status:** fixed

**Found by:** an independent attempt to break the fixes of conversions.

## How it showed
With 30 of 100 codes written without their point, 0.783 was published for 0.809.

## Cause
Each pair of a word and a category was held to the limit by itself.

## Fix
A feature's gains are added up, and so are its shares where there are no labels. A code that differs only by its point is refused at once.

## Cost
A sample with only a few records of each code still cannot show other misspellings, and those only get a warning.

## Tests
`test_a_lost_word_is_refused` was seen to fail without the fix.
