# The tests that the step model replaced

## The question
[The first check](2027-01-08-step-model-review.md) went through the deleted tests mostly by name. A deleted test is no loss if its promise and its code went with it. Which of them guarded something that stayed?
This check read each one's comment and assertions, measured what the remaining tests cover, and ran those that could still be run.

## What went, and what stands for it
| deleted tests of | what they promised | now |
| --- | --- | --- |
| drift, and files with two faces | A proved score is the ONNX file's | Withdrawn by D139. `AFileWithTwoFacesIsExportedWithOne` holds the export. Version 1's verdicts decide its jobs' files, and `export` still pins those |
| a C-index in heaps, visits and small tables | Near the figure on exact times, or left out | Withdrawn. `HoweverTimesAreHeapedTheCIndexIsHarrellsOnTheGrid` |
| intervals in bins that do not fit | They hold the unbinned figure | `InAnyBinsFiguresAreTheStepModelsAndEncloseTheUnbinned`, and `WithNoiseIntervalsAndEnclosuresHoldInFewBins` |
| errors from bins, and the ranks of blind or wild models | No bins flatter an error | Errors are counted. Where they were not, that was [W600](bugs/W600-bins-on-the-grid.md) |
| "stopped or right", in the trial and in Python | A model is refused if its score would be off | Withdrawn. Most cases stay, and are held to their export, or to their library after a refit |
| valid bins for any predictions | Chosen bins are never refused | `AnySampleGivesBinsThatAreAccepted` |
| **`Resolution`, `Grids`** | How a grid is chosen | The code had moved to `eval/grid` without them. Restored, with a test of heaps |
| **a sample's labels space the bins** | Still in the reference | Restored for exact counts: `ASamplesLabelsDrawTheCutsOfARareOutcomeToTheTop` |
| **figures in the bins for noise** | AUROC within 0.002 of the library's, also for an outcome that most have | Nothing tested the default challenge's bins, and they had got worse |

The last test failed when it was put back ([W610](bugs/W610-bins-for-a-common-outcome.md)). With noise, cuts crowded to the top at any prevalence. These are 20 models in 32 bins, on 100,000 made-up records, before any noise:

| prevalence | greatest loss of AUROC | of average precision |
| --- | --- | --- |
| 0.9 | **0.017** | 0.006 |
| 0.9, with the spacing mirrored by the sample's labels | 0.0011 | 0.003 |
| 0.75 | **0.006** | 0.007 |
| 0.05 | 0.0011 | 0.030 |

At 0.005, average precision lost up to 0.07. Version 1 hid that by interpolating.

## What was checked again
- **Figures.** On real nodes, 15 models on flchain, rott2 and oldmort were within 10⁻¹⁵ of scikit-learn on their exports, and within 0.0005 of AUROC and 0.004 of average precision of their libraries.
- **Kinds.** All 123 usual entries, of 34 kinds, converted and passed. That used PyTorch 2.13, where `make provable` has 2.16.
- **A stranger's integer model.** Fourteen hostile shapes were each made within a factor of two of the largest that is admitted: zeros, weights on constants, dead units, tables and trees that are decided in advance, and 49,000 layers.
  Admission took at most 0.22 s, and allocated at most 251 MiB with its garbage. Proving 256 records took 0.45 to 2.2 times its estimate, on a busy machine where an honest network took 2.4 times. Zeros had taken 450 times.

## Edits of fault tests
| commits on | edit | verdict |
| --- | --- | --- |
| backups | none at first. Later, hospitals stop before the last backup, since one that sees a later block rightly stops | Sound |
| rebuilds | `Pass` lost its patience, and a test's peer denies shares that it lacks | Stricter: a rebuild no longer gives up by the clock |
| the emulated network | A new test's round trip fell from 400 to 150 ms, and its least bytes from seven copies of a model to five | It still wants a wait of over a second, so the first is stricter. The second is weaker, and only guards the meter |

## A last check, at 88348f40
- **The C-index.** On real nodes, a Cox model, a forest and boosted trees on DIVAT2 and DIVAT3 each had exactly scikit-survival's figure on the export and the grid. They were within 0.0025 of their library on exact times.
- **Noisy intervals.** The formulas got 72 settings of 3,000 draws, with 1,500 or 20,000 made-up records and normal noise with σ from 4 to 66.
  Where a figure was given, its least coverage was 94.4% for AUROC, 94.8% for a cost, 97.5% for Brier, 98.0% for log loss, and 96.1% for the four clipped errors. Subgroups were not tried.
- **Plants.** All six failed the tests: version 1's AUROC and average precision, a pack's magic, both sumcheck comparisons in `version1.go`, and the shared equation of the pages.
- **Edited tests.** Those since da525bb4, and those of 84187fc8, 59629327, c3735949, 471e118a, 6832f6af and b6c7c9ba that were listed as replaced, are as strict as before.
- **A withdrawal** stopped every report that was yet to be made, among 12 members with proofs, whether the hospital was cut off or not.
- **It did not stop reports that were already made, which is a fault against D146.** A hospital on 2 Mbit/s was cut off with a backlog of fragments, withdrew, and got its line back 3 s later.
  Of 45 tallies, 10 were sealed until then, and all 45 afterwards. Those bytes had been written to its connections before the withdrawal.
  Its own queue does the same, since a parcel outlives its task, as in version 1: with stand-ins for members, 32 of 160 copies left after their tasks were cancelled.

## The outside check's own last edits
Their author made these after a run had failed, and this is their first other reading. The reader wrote none of them.

| commit | edit | verdict |
| --- | --- | --- |
| 7440220e | A newcomer that was replaced in turn is not expected on the roster | As strict: it must now be absent. |
| a202c355 | A link is mended only when its last cut ends | Stricter: cuts last as long as the history says. One-way cuts are still not counted, so the end of one can mend half of another cut. |
| 15dd6213 | `tied` and `team_tied` may change | Sound: like `rank`, they depend on later scores. The outside check does not work them out. |
| 15dd6213 | D10 skips a board unless the budget could score every other team's best again | **Weaker than the rule,** by which a team's best may spend that reserve. Restored for each team's best, from the old two spare scores. |
| b2911538 | Every hospital reports before a pending score is lost | **An easier workload, which hid S310.** The guide says that hospitals on their own folders just go on. The old workload is back, as *lost-first-score*. |
| d8a75304 | Liars must be whole only once they have stopped lying | **Weaker than its reason,** which holds only for `bluff`, and the wait put in its place judged nothing. Restored for the other four lies. |
| d8a75304 | A number's sums cost one more table; the first roster is read before a resharing | Stricter, since the cost is only ever bounded from above; and sound. |
| 795fadaa | *calm* sends the team's file again, and not a file named for its integer model | As strict: the same file goes four times, as before. |

Those restorations, and the judge's later change for crowded edges, were read independently in turn (1dc006ab and b04328a1). Both are at least as strict as what they replace.

## Changes of size, provers in child processes, and one record a call
The reader wrote none of these. A *plant* is a fault that was put into the code, to see whether a test fails.

| commit | edit | verdict |
| --- | --- | --- |
| 3a5a28a2 | `OneMembersManyDoubleVotesDoNotStopTheOthers` sends its evidence on the channel itself, and hands it to each member's store | As strict: the same 100 pairs and limits. It now also wants each honest member to hold just one pair. |
| 9d7bc027 | `ItSignsAHandoverAndItsLinksFollowTheRoster` wants the leaver kept until its blobs are fetched | **That could not fail,** since the member had not run the blocks: a plant that releases at once passed. It catches up first now, and the plant fails. |
| 9d7bc027 | `AReplacedMemberStopsAndDoesNotStartAgain` has two peers release the member | The design changed: one that no peer answers now runs on. The test did not show that it waits, and passed a plant that stops on one word. It fails that now. |
| 9d7bc027 | The simulation accepts a blob that had a quorum of an earlier roster | As strict. Such a blob kept its vouchers before too, and a leaver's word still goes from every other. A plant that keeps leavers' words on reports fails it. One that keeps them on submissions passes the 16 seeds with changes of size, and fails `SchedulesWithChangesAndTraining` and `replacement.txt`. |
| 9d7bc027 | The broadcaster's tests follow a roster | The same calls, times and counts. |
| 1bcf48ee | Three tests of tables and proofs reach the prover by its new interface | The same limits. Tables are also compared with their copies. None was deleted. |
| 518a89ff | Ten tests of runs that give way in parts are deleted | Their code went with them: no run is ended for memory any more. |
| 518a89ff | The tests of large circuits allow two in memory, and not one | The design, as [S16](bugs/S16-large-circuits-wait.md) says. A wait is held to a stricter bound. |
| 518a89ff | `TheHeaviestModelsOfEveryKindAtOnce…` allows 1,856 MiB, and not 1,024 | **A weaker promise:** a large run now comes on top of `memory_mib`, as the reference says. With a bound of 1,024 it reached 1,232. That left 832 MiB unguarded, so a second test sends all but the large run, and keeps to 1,024. It reached 612. |
| 5f56eefc | `ABacklogOfSmallFilesFitsAHospitalsMemory` counts the provers too | Stricter: the same limit, on the node's own peak and on the sum. |
| 2e1f45e5 | Admission takes nine models of *hostile-models*, which would mix a batch or look a value up, and the scenario was left to fail | They are replaced by the same steps before a real model, whose counts must be those of each record alone. The limit on nodes rose to 10,000, and the scenario's with it. This edit has had no other reader. |
