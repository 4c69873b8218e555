# W24: a hospital changed its class counts after it had seen models

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
After a change of members it enrolled again under the new key, with 100 positive records where it had 50.

## Cause
Nothing ties the counts under the new key to the old ones, and a seat under the old key could fetch models.

## Fix
Members give no model to a seat that is still under an earlier key. Once a hospital could fetch one through its test set, it can no longer move its final's records, so hospitals move those first.
Such a hospital is now like any latecomer, which a team could also have shown a model. Where inference is proved, the feature commitments fix its labels in any case.

## Tests
`ClassCountsCannotChangeOnceAChallengeIsOpen` was seen to fail in its first form.

Tests that changed:
- That test wanted the second enrolment refused. It now wants no model to be given before it, no third, and none for the final afterwards.
- `mixed` moves a final's records first. `ATestSetNeverShutsItsHospitalOutOfTheFinal` has two more cases.

## Cost
A hospital that leaves its final's records out of its settings during a change of key can lose its place in that final.

## What was tried and failed
Keeping a challenge on the key under which it was admitted would break the no-dealer rule. A proof that two keys' ciphertexts hold the same counts would be stronger, and was not built.

## Attempts to break the fix
A hostile reading found no way for a seat under an earlier key to get a model before the close. After it, a hospital that has moved only its final's records got the finalists, and could still move its test set: see [W71](W71-a-finalist-before-the-test-set.md).
The replaced test is weaker than its first form, as the fix is:
it allows other class counts under the new key, from a hospital that has been given no model.
