# K9: the same patient can be enrolled twice under other ids

**Status:** a [limit of the design](../../docs/limits.md), with no marked test. A few patients who appear under two ids, in one set or in two, are not found and lose twice the privacy, so give each patient one id in every file.

**Found by:** a review of the known limits.

## How it showed
A table with every row twice, numbered afresh, was enrolled. Each patient then spent the budget twice.

## Cause
Only pairs of sets were compared by their features.

## Fix
In part. `Set.Doubles` refuses a new set in which more rows occur two or three times than any independent draw explains. It raised no alarm on 2,000 drawn sets of every coarseness.
It needs about 7√n doubled rows beside n single ones. Fewer cannot be told from different patients with the same features, by these counts. Nor can patients whose two sets share no id and no column, or whom a hospital enrolled under an earlier name.

## Cost
One more pass over a new set. `allow_look_alike_records` overrules it.

## The attempt
A prototype refused a set with more pairs of equal rows than independent columns would give, by five standard deviations and three. It ran on 200 drawn tables of each kind, with 1,000 rows of age, sex and eight tests.

| table | refused |
| --- | --- |
| all different patients | 0 |
| ten of them twice | 200 |
| all different, and 5% had no tests | 176 |
| all different, and 10% had no tests | 200 |

So it finds a few doubles only by refusing ordinary tables, and was not kept. No check is exact: one patient twice, and two patients with the same values, are the same file.

## Tests
`enrolment.TestATableThatWasExportedTwiceIsRefused` and `records.TestDoublesAreFoundAndChanceIsNotTakenForThem`. `enrolment.TestAFewPatientsUnderTwoIDsAreRefused` is expected to fail.

**Upgrade:** A new set in which many rows repeat under other ids needs `allow_look_alike_records = true`.
