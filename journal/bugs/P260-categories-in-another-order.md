# P260: the same patients were enrolled twice where two challenges listed categories in different orders

**Status:** fixed in pass 4

**Found by:** an independent test of the hospital's node, on real nodes.

## How it showed
One challenge listed a feature's categories as female and male, and an unrelated one as male and female. Hospitals enrolled the very same file, with no ids, in both, with no warning, and so did one with new ids.
Both challenges published scores on those patients, each with a whole budget. That breaks D60. A later challenge that rightly named the first was refused the same file.

## Cause
Records were compared by their features, and a feature holds its category's place in that challenge's list.

## Fix
Where two challenges list a shared feature's categories differently, records are also compared by the categories' names, and the larger count of the two holds.
A name that another challenge could read as a number or as a gap stands for that.

## Tests
`records.TestTheSamePatientsAreFoundHoweverCategoriesAreListed`. Five of its cases were seen to fail without the fix. The first case was run again on real nodes: all five hospitals refused, and the later challenge took the file.

## Cost
Such a pair of sets is compared twice. Not measured.

## What was tried and failed
Nothing was built in vain. Names alone would have missed the same categories under other names, such as F and M, which their places find.

## Attempts to break the fix
An independent attempt on real nodes saw the same patients refused where categories were reordered, renamed or added to, and other patients taken.
The same patients, with no ids, still enrolled twice where neither places nor names matched in every feature, as with female and male against Male and Female, or with one feature renamed and another reordered.

Look-alikes are now also sought without the features whose categories are listed differently. The test has that case, and on real nodes all three such files were refused, while other patients were taken.

An independent attempt on that saw other patients taken in 16 of 16 pairs of sets, of 40 to 50,000 records, and the same patients refused wherever the features included a fine number.
They still enrolled twice, in 6 of 8 runs, where only a whole age was left, and four features' categories were all both spelt otherwise and reordered.

Names are now compared in lower case, and those files were refused on real nodes. Categories with wholly other names in another order count as other columns, which the threat model says that nobody can notice.

An independent attempt on that saw the same patients refused in 10 of 10 pairs of sets with categories in another case and order, and other patients taken in 12 of 12.
