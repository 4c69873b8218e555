# P9: a model that recognises a hospital's records reads its overall result

**Status:** a [limit of the design](../../docs/limits.md), with no marked test. Every operator now [accepts it](../2027-01-10-one-page-to-accept.md) before enrolling. The refusal that is described below gave false comfort, and is gone with its tests.

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
One hospital of five wrote 0 for a feature. One proved score with noise gave its accuracy as 0.596. It was 0.600, and the others' 0.9.

## Cause
A score must follow a model's results to a fraction of a percent, and each hospital holds more of the records than that. So a model that treats one hospital's records apart
moves the score by that hospital's result. Noise that hid a whole hospital would swamp every score.

## Fix
None is possible. But a hospital used to enrol such records with only a warning. It now refuses, unless `allow_recognisable_records` is set, and also waits while it cannot fetch the sample.
The check is a simple classifier. It can miss a difference, and needs the challenge to have a sample. The privacy officer's page has the argument.

A rehearsal now says which hospitals would refuse, and which coarser scales would cure that: see [the journal](../2027-01-08-rehearsed-refusals.md).

## The attempt
A prototype mapped each column by rank onto the sample's values. Sites and the sample had 4,000 drawn records of eight related columns. Boosted trees told each site from the sample, and a logistic model from the sample was scored there.

| site | AUROC of telling it, before and after | the model's accuracy, before and after |
| --- | --- | --- |
| like the sample | 0.48, 0.44 | 0.796, 0.795 |
| one column in other units | 0.97, 0.45 | 0.730, 0.786 |
| one column written as 0 | 1.00, 0.69 | 0.786, 0.784 |
| sicker patients | 0.72, 0.45 | 0.776, 0.622 |

The quirk that showed this bug is still recognised, and an honest site's result is wrong by 15 points. It was not kept.

## Tests
`e2e.TestAModelThatRecognisesAHospitalCannotReadItsAccuracy` is expected to fail. `e2e.TestAHospitalIsToldItsExposureAndKeepsToItsLimits` covers the refusal.

Tests that changed:
- The first gained a public sample, and the overruling.
- The second wanted such a hospital to enrol with a warning. It now wants a refusal and no seat, and then the same warning with the overruling.
- The lab publishes a sample when the challenge is admitted, as members do. It used to wait for the opening, so its hospitals were never compared.
- The hospitals of `tallyboard up` and the demo, which are rehearsals, have the setting. So do those of `e2e.TestGuides`, each of which has its own lengths of stay,
  the one in `correct-two-files.sh`, which changes a unit, and those of `final_test.go`, whose sample is one row many times over.

## Cost
A hospital whose patients differ much from the sample's must now say so before it can enrol.

## What was tried and failed
Mapping by rank leaves the dependence between columns as it was, so a model can still tell a hospital by that.
It also changes the records, so a score would no longer be the model's on the hospital's patients. Training has the same guard, and the same gap: see [J2](J2-a-job-publishes-a-hospitals-outcomes.md).

## Attempts to break the fix
The refusal shut out honest hospitals in two ways, and missed a quirk in a third of the records: [P21](P21-refused-by-luck.md) and [P22](P22-sample-on-a-slow-link.md). Hospitals that differ mildly in 30 columns pass.
A challenge with no sample, or with under 20 records in it, is still not checked.
