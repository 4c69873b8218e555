# R80: a run in parts showed the delay of each part

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of R70.

## How it showed
An attempt to break [R70](R70-a-large-run-keeps-the-heavy-memory.md)'s fix simulated a model that takes 3 s more on chosen records, in a run with a slot of 30 minutes.
Whole, the run took the same time with none of those, with one and with ten. In parts it took 2.8 s more for each. No real model with such a gap was built.

## Cause
Each part had a slot of its own, so its margin was under 2 s where the whole run's is minutes, and the extensions added up in the time of the report.
The limit of an overrun was each part's too. A team can put its run into parts by sending a heavy model beside it, if the two do not fit together, and can time single parts with more of those.
It took a hospital with `allow_unproved_models`, a large run, and a gap in the estimate.

## Fix
A run in parts has one slot, one limit and one padding, as a whole run does. A part is 5 s of that slot, and no set of records. If another model waits at the end of one,
the child is ended in the middle of its work. It has sent each batch as it finished it, so a later child takes up from there. The slot, the limit and the padding each get one round of batches more for that.
- A run that has finished its work still loads its model, keeps its child and gives way at the same times, until its slot ends.
- Counting cannot be interrupted, so each giving way takes as long as counting could.

A team again learns only how often the one slot was extended, and whether the run overran. It can make a miss likelier, since the batch under way is lost each time: at most one part for each
heavy model that it sends. A whole run's slot is as open to a model that is slow enough.

## Tests
`hospital.TestARunInPartsHidesWhatAWholeOneDoes` has lost its mark. These are of the new parts, and were not run without them: `hospital.TestARunInPartsThatMissesItsSlotStillGivesWayAndFinishes`,
`sandbox.TestARunThatIsEndedInTheMiddleOfItsWorkKeepsWhatItHasDone` and `sandbox.TestTheLimitAndThePaddingAreForAllOfARunsParts`. R70's two tests on real nodes pass as they were.

Tests that changed:
- The first had a copy of the old loop, and so would have failed whatever the hospital did. It now calls the hospital's own, with the same model, records and delays. It also compares the time of each giving way, and tries 100 chosen records.
- `sandbox.TestARunInPartsGivesWhatAWholeOneDoesThoughRecordsCrashIt` has the same model and records. It now takes a run up at each of its former bounds, and around each crash.

## Cost
An attempt no longer always makes progress. If one batch takes over a part, the run stands still for as long as heavy models wait without a break. A part is at least twice a batch's cost,
and for ResNet-18 some fifty times. The same holds for the search for a record that crashes the runtime. In return, the model is loaded only after giving way, and other programs do not lengthen a part.

## What was tried and failed
Padding the sum to a whole run's slot would leave the single parts to be timed, and running the rest whole after one miss would bring R70 back on every busy machine. Neither was built.
In the first version, the work's own error could pass for the reason why it had been ended, and so for a failure of the model. The first test showed that.

## Attempts to break the fix
Four worked, and are fixed: a search for a crash stood still ([R92](R92-a-search-begins-again-in-each-part.md)), a finished run gave way sooner ([R93](R93-a-finished-run-gives-way-sooner.md)),
waiting tasks kept their predictions ([R94](R94-waiting-tasks-keep-predictions.md)), and a crash on loading again failed the rest ([R95](R95-a-crash-on-loading-again.md)).
A reading found no way to lose or double a batch, even if an ended child's last ones come late. It found no wait for a heavy model that is longer than R70's fix left. A batch that takes over a part still stands still, as the cost says.

**An independent check of the two changed tests** found each as strict as before.
- The hospital's has the same model, records and delays, and compares more. It dropped only its control, a whole run in `inSlot`. It failed when the slot had no margin, and when a finished run no longer gave way.
  It passed without the wait for counting, and without the time for what is done twice, neither of which the old one covered.
- The sandbox's has the same records and crashes, and the same comparison at more places. A run that stops before the last record now occurs only in the search. It failed when a run took up one record late,
  when a crash failed the rest, and when a part of a batch was taken from the wrong place.
