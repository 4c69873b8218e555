# P21: hospitals like the sample were refused by luck, and a quirk in a third of the records passed

**Status:** fixed in pass 1

**Found by:** an attempt to break the fix of P9.

## How it showed
With 300 columns and a sample of 40 records, 18 of 100 hospitals with the sample's own distribution were told from it. Since [P9](P9-recognised-hospital.md), that is a refusal.
And one that wrote 0 for a test in 30% of its records was not, though a model reads its result from those.

## Cause
The best of all columns was held to the luck of one. And a part that is always recognised makes an AUROC of 0.7 only at 40%.

## Fix
The allowance for luck grows with the columns. A column also tells if 15% of the hospital's records have values that are ten times rarer in the sample.
A smaller part, or one that only a larger sample would show, is still missed, so P9 stays open.

## Tests
`records.TestLuckTellsNoSiteFromASmallWideSample` and `TestAQuirkInPartOfASitesRecordsIsTelling`, both seen to fail without the fix.
`TestSitesThatDifferMildlyAreNotTelling` passes before and after.

## Cost
A hospital that lacks a value in 15% of its records, where the sample hardly ever does, must now overrule the refusal.

## What was tried and failed
Nothing.

## Attempts to break the fix
On mixed columns, with 20 to 5,000 records on either side and up to 1,000 columns, none of 240 honest sets was refused. A quirk in 20% of the records was found in 59 of 60 sets when both sides had 400 or more.
With 100 or fewer on either side, one in 35% was mostly missed, as this file says.
