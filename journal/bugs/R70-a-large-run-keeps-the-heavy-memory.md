# R70: a large run could make a hospital absent in another challenge

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of R43.

## How it showed
An attempt to break [R43](R43-the-largest-models-fill-a-hospital.md)'s fix ran a network of 36 MiB on 400,000 records, and sent files of 10 MiB to another challenge, one after another.
The fourth waited for the whole of the large run, and the hospital was absent after a minute. The hospitals had `heavy_models_mib` at 200; by the estimate, ResNet-18 on a dozen cores fills the default.

## Cause
A large run gave its memory up three times, and then kept it to its end, which can be half an hour away. The model that waited also held the long tier, and so kept light long runs waiting too.

## Fix
A large run loses its work once at most. It then goes in parts with a slot of 5 s, each in a fresh child, and keeps their predictions. It gives its memory up between two parts
if another model waits. Each attempt does at least one part, so it finishes. The parts are whole batches, and their bounds follow from public facts.

## Tests
`e2e.TestALargeRunKeepsNoHospitalFromAnotherChallengesHeavyModels` was seen to fail without the fix. `e2e.TestALargeRunThatGaveWayCountsEveryRecordOnce` and
`sandbox.TestARunInPartsGivesWhatAWholeOneDoesThoughRecordsCrashIt` are of the new parts, and were not run without them.

## Cost
Such a run loads its model for each part, and fetches it again each time that it gives way. That was not timed. A heavy model can wait for a fetch and one part.
If a part misses its slot, whoever sent the waiting model can see so, where before only the whole run's delay showed.

## What was tried and failed
Nothing.

## Attempts to break the fix
With a real sandbox, a run that gave way after every part, and then repeated its last, counted each subgroup as a whole run did: `hospital.TestARunThatGivesWayAfterEveryPartCountsEachSubgroupAsAWholeOneDoes`.
By reading, the noise follows from the counts, a restart keeps no part and so begins again, and every attempt that ends well does a part.
A simulation showed that the parts' slots tell more than one slot does: [R80](R80-each-part-shows-its-delay.md), whose fix changes what a part is.
