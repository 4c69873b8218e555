# S5: a model of 4 kB was never scored, and made every hospital absent

**Status:** a [limit of the design](../../docs/limits.md), with no marked test. A submission that K hospitals cannot finish, or claim not to, stays pending until f+1 operators set it aside.

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
Its run ran out of memory. Every hospital tried again for ever, stalled, and the panel's cell was split for good.

## Cause
The runtime kept packed copies of constants, of up to 64 times their size. And any error of the sandbox counted as the machine's trouble, without end.

## Fix
- Constants are not packed.
- A run that fails three times, or once the hospital is near a stall, while the sandbox still runs a model of our own, is claimed as an overrun. The hospital stays present.
  It tries again after 10 s, or after a tenth of the time for which the model has been failing.
- After six overruns, or half a day of failing, the model is given up until a restart. The claim stays, and nothing is counted.
- A child that hangs at the usual priority is such a failure after 10 s. It used to be started again every ten minutes.

A model that fails at K hospitals for good has no score. Its status says that it has overrun, and members can set it aside.

## Tests
`sandbox.TestAnAdmittedModelFitsTheMemoryThatItIsGiven` was seen to fail without the fix. `e2e.TestAModelThatOutgrowsItsSandboxMakesNoHospitalAbsent` is the attack on real nodes.
New: `e2e.TestAModelThatKeepsFailingMakesNoHospitalAbsent`, `hospital.TestNoModelIsTriedForEver` and `sandbox.TestAChildThatHangsAtTheUsualPriorityIsAnError`.
Without the fix, the first had not finished when it was stopped after two minutes. The other two use what the fix added.

## Cost
A hospital that is short of memory for one model makes a public claim, and its cell may be left out of that score. Packing was not measured apart from [P1](P1-one-record-changes-others.md).

## What was tried and failed
The first fix rested eight times as long after each failure, and gave up after six. The outside check's *sick-sandboxes*, with seed 611030, showed that 12 s of trouble with the machine then held an
honest score for 80 s. `TestNoModelIsTriedForEver` now also bounds the rests. Such trouble can still bring a claim against an innocent model, since a killed child cannot be told from one that the model killed.

## Attempts to break the fix
With the fix taken out, the attack on real nodes made 12 of 12 hospitals absent, and `TestAModelThatKeepsFailingMakesNoHospitalAbsent` showed an absent hospital. A hostile reading found that a task which rests or
is given up holds nothing that others need. It found no proved model that fails only at a hospital, so none that would be tried for ever; nothing would bound that. See also [P20](P20-constants-in-every-thread.md).
An attempt on the second fix found that brief trouble still brought a claim ([S55](S55-innocent-model-blamed.md)), so the count of three failures is gone. With a planted error, a proved model was tried for ever ([S56](S56-proved-model-tried-for-ever.md)),
and makes its hospital absent ([S57](S57-failing-proved-model.md)).

## What is still open
The fault in the title was fixed in pass 1. Five of ten hospitals claimed an overrun, and the other five reported. The tally still collected after a week of the ledger's time, most of it in jumps of a day. With four claims it did not.
`ledger.TestASubmissionThatKHospitalsClaimComesToAnEnd` shows it, and is marked as expected to fail.

Its status now gives the command with which the members end that wait (`overrun.txt`).

A trial let K claims lapse too, a hundred stall times after K others had reported. The marked test passed. But a team could then choose how a cell is split for good, and keep the ledger running with each such model:
`TestAModelThatKHospitalsHaveNotFinishedSplitsNoCell` and two more tests forbid that, so it was undone. The other end, to drop the submission by a timer, would lose the score of a model that is only slow.

Letting them lapse only after days, or only as often as a miss may split a cell, was thought through and not built. The first still lets four hospitals and a team put a fifth of their choice in a cell with them, and so read its results. The second allows no split under 3K hospitals, which is where a score has no other cohort.
