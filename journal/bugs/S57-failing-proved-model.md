# S57: a proved model that failed at a hospital would make it look absent

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of S5.

## How it showed
With an error planted in the prover on real nodes, the hospital was absent after its stall time.

## Cause
An unproved model that fails is claimed as an overrun. The ledger ignored that claim on a proved one, since one liar could cut its whole cell out of a rival's score ([S9](S9-claims-on-proved-models.md)).

## Fix
A hospital claims a model that keeps failing, wherever it fails: in admission, in its proof, or in a report that members refuse. The ledger takes that claim on a proved model, and answers it in another way.
The tally waits for one stall time, and then gets the cohort that it would have if the hospital were absent. So a claim takes no cell out and holds no score, however many make it, and the hospital's other
tallies still wait for it. The score is made again once the model works there. If too few have reported, the status says that hospitals could not prove it.

## Tests
Seen to fail without the fix: `ledger.TestAProvedModelThatFailsAtSomeHospitalsLeavesNoneOfThemAbsent`, which holds each cohort against that of an absence, `TestAProvedModelThatFailsEverywhereSaysSoAndHoldsNothingUp`,
and `hospital.TestAFailingModelIsClaimedBeforeTheStallHoweverLongItsAttemptsTake`. `e2e.TestAProvedModelThatKeepsFailingMakesNoHospitalAbsent` has lost its mark.
`ledger.TestOneClaimOnAProvedFinalistDoesNotPostponeIt` and S9's own test, which is unchanged, pass before and after.

Tests that changed: the one on real nodes now also wants the score once the error is gone. In `mixed`, proved models now fail at healthy hospitals too.
`hospital.TestAProvedModelThatKeepsFailingIsNotTriedForEver` shares its set-up with two new tests, and has the same limits.

## Cost
A hospital that dislikes a proved result can stay out of that score by a public claim, where it took a stall. While an older claim of its own is still open, that costs no further wait. It is counted as absent in that score's bound either way, and the second score waits for it.
It no longer has to send late reports to come back. A proved model that fails at fewer than all hospitals can split a cell, as their absence did.
A hospital that can admit no model at all, as with a wrong version, now claims each where it stalled. Every score then waits for its claim, 15 to 30 s by default, where a stalled hospital cost one wait.

## What was tried and failed
- Taking the claim as for other models is S9 again.
- Blaming the model once K hospitals have claimed it would let K liars hold a proved score for ever, which they cannot do by staying away.
- A claimed proof is not moved to the tier of overruns, which could then hold a second large circuit.
- At first it kept its old turn too. Three long proofs that kept failing then held their tier between them, and a newer one never ran, which would have stalled the hospital after all.
  So it goes last in its own tier. `hospital.TestProofsThatKeepFailingHoldUpNoOtherForLong` was seen to fail before that.

## Attempts to break the fix
On 180 tallies of 12 panels, random claims got the same cohort as the same hospitals' absence, with all the splits and patches that came before, and at most 2 s later.
So they give a team and a hospital no sum that a stall would not. By reading, the sample's bound counts every seat outside the cohort as absent, and every second score as a try, whatever the cause.
What a hospital gains is that it need not look stalled, which no promise rules out, and the threat model now says so. On unproved models the fix did harm: see [S90](S90-a-hospital-blamed-the-model.md).
The changed tests were read against their earlier text, and are as strict.

A later reading asked what one hospital, or one team with one, gains by a claim. It found no new sum to subtract, since a claim only takes a seat from those that the rule against subtraction is given.
It found three faults beside this fix, all older: [S110](S110-one-team-holds-second-scores.md), [S111](S111-one-hospital-postpones-a-finalist.md) and [S112](S112-one-model-ends-the-wait-for-overruns.md).
In the random worlds of S112, such claims held no score for over 12.3 stall times. These are as the documents have them, and were left:
- A hospital can keep a chosen team ranked apart, by claiming its first score and then its second, until it is revoked. Silence did the same.
- It can wait for a stall time before it claims, so that one score waits for two.
- Claims that honest hospitals have finished still count towards K, as `overrun.txt` pins. So one liar can hold a model that truly overran at K−1 others, on a panel of one cell. The threat model now says so.
