# P3: colliding categories made claims of an overrun name hospitals, and left a cheap model unscored

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
A OneHotEncoder whose categories all shared a bucket took 14 to 29 times its cost on records of the model's choice. The claims named exactly the hospitals with many of those.

## Cause
A lookup was charged as one step, and filling the table not at all.

## Fix
At most 1,024 categories, as for LabelEncoder, and each lookup is charged as a scan of them. For holes that we do not know, see [W6](W6-unproved-scores-win.md) and [S5](S5-failing-model.md).

## Tests
`model.TestRefuses` ("many categories") and `model.TestACategoryIsChargedAScanOfItsTable`. The two attacks on real nodes, `TestTheLedgerDoesNotShowAtWhichHospitalsAModelCallsManyPatientsIll` and
`TestAModelThatIsAdmittedAsCheapGetsItsScore`, require a refusal at admission. Both failed at ba3a578, by the report that found them.

## Cost
3 ns a record for each category. A feature with over 1,024 categories is refused.

## What was tried and failed
Nothing.

## Attempts to break the fix
A skip is no test. Both attacks on real nodes now require the refusal, and then go on with 1,024 colliding categories, on their old assertions. Without the fix, the first is admitted and names the two hospitals again.
The second's list of 1.4 million was refused without the fix too, by the limit on any attribute. So it now also tries 65,536, and fails without the fix because that is admitted.
