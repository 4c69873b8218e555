# C40: the history checker took a hospital for healthy while its lies were still arriving

**Status:** fixed in pass 4

**Found by:** a run under load and faults.

## How it showed
A fifth of the rush, with proofs, noise and the faults of `rush-faults.json`, failed with seed 5: `promise 14: tally 799, saved at 714.513 s and sealed at 716.383 s, leaves out` five hospitals. Nothing was wrong, lost or pending.
One of the five had been set to cheat from 620 s to 680 s, and the other four were the rest of its cell.

## Cause
The checker was wrong. It allows a hospital 30 s to return, from the first submission after its fault. But a cheat falsifies its results before it proves them, and the reports of second scores are slow to be proved and checked.
Its log has false reports refused at 696 s, 712 s and 717 s, each begun while it cheated, and at 713 s a second commitment for one of those tallies. The ledger rightly stops waiting for a hospital that it has just caught lying.

## Fix
A lie that is recorded after its fault has ended counts as a fault of that moment, if it is that cheat's and is about a tally on the same records, from before the end and not yet published. The 30 s, the workload and the seed are as they were.

## Tests
Eight cases of `checker.TestEachBreachIsFoundAndNothingElse`. `out for a late lie` failed without the fix. Three hold that such a lie excuses no other hospital, no later absence, and nothing if its tally came after the fault. The last four are described below.

## Cost
None.

## What was tried and failed
The lab's cheat could have kept its late reports back. It would still commit a second time when it tried again, and be barred for that.

## Attempts to break the fix
A second reading replayed one member's 3,716 blocks of that run, which gave its stored root. **The diagnosis holds.**

- The cheat, hospital-24, is on record for 46 false reports, all before 680 s, and for 9 second commitments. Five of those came later: at 683.8 s (tallies 655, 657 and 661), 696.7 s (671) and 712.6 s (659). All five are second scores, saved from 628 s to 634 s and not yet sealed. The false reports that were refused after 680 s added no lie.
- The last lie barred it on `mortality` from 712.6 s to 717.0 s, so it was barred when tally 799 was sealed at 716.4 s. Hospitals 34 to 37 were exactly the rest of its cell, and each had delivered on 799. No later seal left anyone out until the next fault on a hospital.
- In its audit log, each report that was refused after 680 s has the same false counts as one that it made while it cheated. Several were finished by 683 s, and refused 25 to 35 s later. Only nine tallies have two sets of counts there, as many as the second commitments. Its retries on the five have other counts, and no refusal of those is logged. No other hospital is on record, and nothing showed that an honest retry can lie.
- The checks of cohorts, lies and cheats were run on that ledger, with the faults' times from the run's output. Before the fix they gave the one finding. With it, and as tightened below, they gave none. The clients' calls were not kept, and the workload was not run again.

**The fix excused too much, and was tightened.** It let a hospital be left out for a lie that bars nobody, since its tally was published (`out for a harmless lie`), for one on other records (`out for a lie elsewhere`), and for one recorded against a hospital that had only stalled (`out for a staller's lie`). Promise 18 had an older gap: a hospital that had once lied could be recorded for any later tally (`framed after it lied`). Each of the four cases failed before its change. The first four cases now have their late lie on a second score that is still open.
The planted bug for promise 14 and the two for promise 18 are still caught.

The checker still cannot tell a false record from a true one, if the hospital cheated after that tally was saved. After a late lie it allows the usual 30 s, though this bar lasted 4 s.
