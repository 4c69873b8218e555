# P4: a subgroup's figures are one hospital's

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
A children's hospital joins nine general ones with 5 children each. It held 5,000 of the 5,045 children in every score.

## Cause
The 75% limit went by whole test sets. A subgroup's size at each hospital was encrypted, and only proved to be at least `min_subgroup_records`.

## Fix
A hospital states each subgroup's size, rounded at random to a step of a fixed ladder, and its enrolment proves that the true size is between the neighbouring steps.
That takes no new ciphertext. Cells, splits, patches and finals keep to 75% in each subgroup, with each hospital in turn at the top of its range and the others at the bottom of theirs.
One that is too large waits outside. If the rest are too few, scores wait, and name it and the subgroup. So do `challenge show` and `challenge open`.

On shared records, a challenge joins a cell only if that hides its own subgroups, and no challenge may then split it into parts that do not.

## Tests
Seen to fail with the ranges ignored: `ledger.NoHospitalHoldsNearlyAllOfASubgroup`, `AScoreWaitsUntilASubgroupCanBeHidden`, `NoDifferenceOfScoresIsOneHospitalsSubgroup`,
`ALaterChallengeHidesItsOwnSubgroups` and `NoCombinationOfSumsIsOneHospitalsSubgroup`. The last holds true sizes against an exact linear program, and also failed with other challenges' subgroups ignored.
`ALaterChallengeThatCannotHideASubgroupSaysSo` failed while the status blamed only the other challenge. `cohort.ChurnExposesNoSubgroup` was seen to fail with patches unchecked. New with the statement: `ledger.AHospitalCannotMisstateASubgroup`, `counts.AStatedSizeIsProved`,
`counts.NoStatedSizeIsAnExactCount`, `cohort.OrdinarySubgroupsLeaveRoomToSplit`, and on real nodes `e2e.AHospitalThatHoldsMostOfASubgroupIsLeftOut`.

Tests that changed:
- `NoHospitalHoldsNearlyAllOfASubgroup` passed if an enrolment was refused, which its old ones now are, or if nothing was published. It now enrols all ten, and requires the other nine as the cohort, in the final too.
- The history checker's test of a cell now includes the stated ranges. It demands them of every split, and does not count a split that breaks them as one that the ledger should have made.

## Cost
- Enrolments and seats have a new field.
- Each subgroup's size at each hospital is public to within about an eighth either way, and at best to within 7 records. Like the number of records, that is outside the privacy budget.
  One patient changes the chance of a subgroup's statement by one in 8 at a small size, and by about 8 in the size at a larger one.
- The ranges make the limit about 70% of a subgroup, and lower for subgroups of a few dozen records. So an absence can take more records along. With sizes as in the workloads, cohorts kept at least 85% of what they had.
- No new patches are made on records that a challenge with subgroups shares with another. A later challenge with subgroups uses no old ones.
  If it cannot split a specialist hospital off the first one's cell, it waits and says so, as does `challenge open` ([P81](P81-a-later-challenge-opens-unwarned.md)).

## What was tried and failed
These were worked through, and not built.
- A least share φ of each hospital's own records keeps no limit. A hospital with s of the records can hold s/(s + φ(1 − s)) of a subgroup, which in a cell of five equals is 96% at φ = 1%.
- A most of 3(K − 1) times `min_subgroup_records` keeps 75% in every cell. By default that is 60 records, which shuts out nearly every hospital.
- Exact public sizes are counts of one hospital's patients. Fixed bands are too, whenever two subgroups that make up the whole are both at the bottom of theirs.
- A hospital's own refusal is not enough, since it cannot know how many the others hold.

## Attempts to break the fix
Random panels of 5 to 40 unequal hospitals, with rare subgroups and specialists, were run through every single absence. That found [P50](P50-a-specialist-stalls-a-challenge.md), and cases made by hand found
[P51](P51-a-later-challenge-takes-the-last-split.md) and [P52](P52-renamed-subgroups.md). With a subgroup of about 2% and no specialist, 9 of 150 panels of just five hospitals had no cohort, and no panel of ten or more lacked one.
A reading of cells, patches, finals, shared records, new keys, receipts and the audit found no sum in which one hospital holds over 75% of a subgroup.

Both changed tests were read against their earlier text, and are at least as strict. No workload has subgroups, so the history checker's new lines never run, and after a patch it holds only whole sets to 75%.

In pass 2, 334 made-up ledgers gave each of three challenges on the same records its own subgroups, with latecomers, absences and revocations. No combination of one challenge's sums had a hospital over 75% of a subgroup.
[An attack on real nodes](../2027-01-05-attack-as-a-team.md#a-second-attack-with-subgroups) read nothing. Groupings that overlap could give an exact size, which is fixed with [P52](P52-renamed-subgroups.md).
