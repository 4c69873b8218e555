# S1000: a study's score over ten hospitals had the noise of five

**Status:** open. The score is right and states its noise, but has more than it needs.

**Found by:** the outside check's *studies*, with seed 30034.

## How it showed
A study's only score spent 0.444 of its budget, so its noise was 1.5 times what it needed, for good. It stated that noise rightly, and nothing leaked.
Promise 560 said only that a score may spend the whole budget. But the page on privacy says that an only score takes it all, and that was broken.

## Cause
Six hospitals of ten were down. The first to return made a cohort of five, for which the noise was widened. The others were back before the new reports were in, so the seal was over all ten. A width could only rise.

## A fix that is not in
With `f5f1e65f`, a study's tally whose cohort has outgrown its noise asks for its reports again, with the noise that it would have begun with on that cohort. It was taken back unread, and an independent reading then found it unsound:

- **It could spend a budget twice.** A narrowing raises `asked_again` by 1, as a recovery does. If lost blocks had widened and narrowed a tally, the recovery gave it the very same attempt, and their reports counted again.
  On the rules alone, one set of real reports was decrypted over 20 hospitals and again over 15, with one charge on each ledger.
- **It narrowed without the stated limit of two.** That limit counted widenings, and a cohort that keeps growing needs only one. Thirty hospitals that returned in pairs were asked again ten times, and each time the tally could have been sealed.

By reading, it held within one history. The seal charges the real cohort, no sum holds two attempts, and a sample's coin stays the same.

Members have since come to refuse a lost block's report ([P1200](P1200-reports-from-lost-blocks.md)), but the fix stays out: the rules should not rest on that alone for the sake of a sharper score.
Another try needs a count of narrowings that is its own, and limited. The audit must allow it, and the history checker too, whose `isSameTally` lets a width only rise.

## Options
Only the first was built.

| option | why |
| --- | --- |
| Narrow the noise | It costs one more round of reports |
| Seal over the five that the noise suits | It spends the budget, and throws away half of the patients |
| Wait a while before widening | It only moves the moment at which a return comes too late |

## Tests
`ledger.TestAStudysNoiseIsNarrowedWhenItsHospitalsReturn` is marked. That commit has more, on real nodes and in the mixed simulation, which otherwise has no study.
`ledger.TestARecoveryTakesNoReportThatAStudyAskedForInLostBlocks` and `TestHospitalsThatReturnInPairsDoNotHoldAStudy` fail with that fix, and pass without it.

## What that fix would leave
After a third widening the noise stays, or one hospital that came and went could hold the score for ever. Finals, and challenges of 16 scores or more, are not narrowed.
A widening still allows for a tenth more to be absent, so such a score may spend only four fifths of its share.
