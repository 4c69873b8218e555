# R43: the largest models take a hospital past 1 GiB

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of R30.

## How it showed
Under any attack a hospital is to stay under 1 GiB. One forest of 101 MiB took one to 2,079 MiB with its sandboxes, and a circuit near the limit of what can be proved to 1.4 GiB.
A large circuit and four forests at once took one to 1,354 MiB, though none of them would have alone.

## Cause
ONNX Runtime takes 170 bytes for each of a forest's weights, and admission allowed 2 GiB of that. The hospital kept the parsed graph while its sandbox ran.
Each tier had a bound of its own, and nothing bounded their sum.

## Fix
- Admission leaves a large forest's weights of zero out of the file that runs, where no output can change. A forest that is grown in full has almost no others.
- It estimates what a hospital really holds, and refuses a model that would need over 832 MiB. A run takes no more threads than fit in that.
- The hospital drops the graph, and returns the memory of the admission before the sandbox loads. Its collector has a ceiling.
- All models that take over 48 MiB to admit, run or prove share 640 MiB, in the order in which they came. An ordinary one that does not fit moves to a long tier, so no light
  model waits for it. A run that has overrun is ended for any other, and so is a large run, three times at most. `heavy_models_mib` raises the 640.

The forest now takes 749 MiB, the mixture 732 to 825 MiB, and a forest with nearly the most coefficients that can be proved 702 MiB. Those hospitals had few records, which come on top.

## Tests
`e2e.TestTheLargestForestLeavesAHospitalWithinItsMemory` lost only its mark. It and `e2e.TestTheHeaviestModelsOfEveryKindAtOnceLeaveAHospitalWithinItsMemory` were seen to fail without the fix.
`ensemble.TestTheRuntimeGivesTheSameWithoutZeros`, `model.TestAForestThatWouldFillAHospitalIsRefused` and those in `hospital/heavy_test.go` are of the new parts, and were not run without them.

## Cost
- A forest of over about 33 MiB is refused unless most of its weights are zero. No default allows such a file on a table.
- A long run, a long proof and a large run wait for each other if they do not fit together, and the hospital can look stalled meanwhile. A large run can lose its work three times.
- By the estimate, ResNet-18 runs on at most 11 threads where it had 16, and a network of 90 MiB on one or two.
- A model that turns out to need more than is free is fetched again. A large circuit is compiled within two lower limits first.

None of this was timed.

## What was tried and failed
Nothing. With the tiers' own bounds alone, forests of 16 MiB, which every challenge allows, took 320 MiB each.

## Attempts to break the fix
With real nodes and 400,000 records, a large run that had given way three times made a hospital absent elsewhere: [R70](R70-a-large-run-keeps-the-heavy-memory.md), which replaces that rule.
Six of scikit-learn's default random forests, of 18 to 69 MiB and 2 to 10 classes, were all admitted. By their estimates the limit is 45 MiB with two classes and 106 with ten, where the
reference had said 128; it is mended. A reading found no deadlock among the tiers, and the formerly marked test had lost only its mark.

Real hospitals whose first sandbox was stopped for 15, 40 and 70 s as they started all came up. One whose very first child does nothing for a minute exits, by reading, and its service unit starts it again.
A hospital with 400,000 records of four features in each of two challenges took nearly the largest forest, a smaller one and a circuit at once. It delivered all three, was not seen to be absent,
and reached 970 MiB. Wider records came on top, and passed 1 GiB: [R91](R91-wide-tables-fill-a-hospital.md).
After R80's fix the two tests on real nodes passed unchanged, at 764 and 834 MiB.
