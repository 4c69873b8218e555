# P52: subgroups that two challenges name differently can show an exact count

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of P4.

## How it showed
An attack on [P4](P4-one-hospitals-subgroup.md) found it. A hospital with 17 children and 25 adults stated 24 and 24 for the column `age`, and 16 and 32 for `age group`. With 42 records, that leaves only the true sizes.
One challenge could do the same, with two columns that say the same thing, or with three that each pick out one of three subgroups.

## Cause
The secret draw went by the subgroup's column and value. And the check that a statement leaves room took each grouping by itself.

## Fix
- The draw goes by the subgroup's place in the challenge, so a new name changes nothing.
- The check takes all of a challenge's groupings together. For each subgroup, one record must be able to move in or out, between strata that have records, within all the ranges. Otherwise every size is rounded to the nearest step.
- A hospital refuses to state any other list of subgroups for the same patients, unless it sets `allow_other_subgroups`. That also holds after a challenge that never opened, if it had as many records there.
  The refusal follows from public facts alone, so it shows nothing of the records.

## Tests
`hospital.ARenamedSubgroupGivesNoExactCount` is no longer marked, and is otherwise unchanged. `counts.GroupingsThatOverlapGiveNoExactCount` and `hospital.ThePatientsOfOneStatementAreNotDividedOtherwise` were seen to fail without the fix.

## Cost
One setting. A later challenge on the same records has the same subgroups or none, unless each hospital allows others.
An enrolment with subgroups that was made by an earlier build no longer matches what its hospital would state.

## What was tried and failed
These were worked through, and not built.
- A draw that goes by a subgroup's size or its patients makes renaming harmless, but not a finer or an overlapping division.
- To refuse only divisions that overlap in the records would itself show something, such as whether any patient is aged 18.

## Attempts to break the fix
The outside scenario *same-records* held, and the tests of later challenges and subgroups pass. By reading, corrected records and a later challenge with the same subgroups or none are never refused, and no example has two lists of subgroups for one set of patients.
An organiser who withdraws a challenge to correct its subgroups does need `allow_other_subgroups` at each hospital that had enrolled, as the refusal says.
