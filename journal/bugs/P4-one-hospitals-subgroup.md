# P4: a subgroup's figures are one hospital's

**Status:** open. A hospital that holds most of a subgroup's patients, such as a children's hospital, has its own result shown as that subgroup's figures.

## How it showed
A children's hospital joins nine general ones with 5 children each. It holds 5,000 of the 5,045 children in every score.

## Cause
The 75% limit goes by whole test sets. A subgroup's size at each hospital is encrypted, and only proved to be at least `min_subgroup_records`.

## Fix
None yet.

## Tests
`NoHospitalHoldsNearlyAllOfASubgroup` is still marked.

## Cost
None.

## What was tried and failed
These were worked through, and none was built.
- A least share φ of each hospital's own records passes the test, and keeps no limit. A hospital with s of the records can hold s/(s + φ(1 − s)) of a subgroup, which in a cell of five equals is 96% at φ = 1%.
  It takes φ over 8% for those five, and more for any others.
- A most of 3(K − 1) times `min_subgroup_records` keeps 75% in every cell, though not under patches. By default that is 60 records, which shuts out nearly every hospital.
- Public sizes for each subgroup would let the cohort rule keep the limit exactly. But they are exact counts on one hospital's patients, outside the privacy budget.

What is left to try is a proved band for each size, such as a power of two, with cells that keep to the limit at both ends of the bands, and no patches.
