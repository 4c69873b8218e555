# P5: the same patients were enrolled twice under new ids

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
Many exports number their rows afresh. The hospital logged a warning, and enrolled the set for good.

## Cause
Where both sets had ids, only the ids could refuse an enrolment.

## Fix
A set with more look-alikes in an enrolled one than chance explains is refused, training sets included, unless `allow_look_alike_records` is set. That takes over 20 or so records that agree in every shared feature.

## Tests
`hospital.TestTheSamePatientsUnderNewIDsAreRefused` was seen to fail without the fix. It now also tries the overruling.

Tests that changed: all hospitals that the lab lays out have the setting, since the demo and `e2e.TestACraftedModelReadsRecordsOnlyWithoutNoise` do use the same patients twice.
Those of the guides' test, the operators' scripts and the outside check enrol without it.

## Cost
Each reading of the files compares every pair of sets by features too. Not measured.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading found that the bound on chance holds for sets of any sizes, and no order of enrolments that avoids the check. Patients under new ids still pass if one shared column differs, or no column has the same name.
