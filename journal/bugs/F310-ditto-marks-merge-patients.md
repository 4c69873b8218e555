# F310: ditto marks merged two patients

**Status:** fixed

**Found by:** an independent test of models and records.

## How it showed
A score covered 499 of 500 patients, and one had the next one's outcome. Version 2 refused the file.

## Cause
The fix of U5 took categories with spaces for prose.

## Fix
Lines are rows if any piece is a class, category, subgroup or number that its column should hold, or if both marks stand alone in their cells.

## Cost
A note with such a piece, and as many separators as rows have, is refused, as in version 2.

## Tests
`records.TestCategoriesWithSpacesDoNotMakeRowsProse`. It has not been run without the fix.
