# S111: with noise, one hospital could deny a chosen finalist its rank

**Status:** fixed in pass 2

**Found by:** a hostile reading of the ledger's rules.

## How it showed
In a hostile reading of finals with noise. Of 40 hospitals, 20 were down. One of the rest withheld its report on one finalist, which the other 19 had finished.
The final was sealed over all 20, without that finalist. It could then get no rank unless the hospital relented, and none ever if that was revoked ([S10](S10-waits-for-ever.md)).
Promise 102 is that fewer than K hospitals hold no score for ever.

## Cause
The noise was just enough for 20. The rules would rather postpone a finalist than widen the noise of all, however few hospitals stood against it.

## Fix
A finalist is postponed for the noise only if K hospitals have not finished it. Otherwise the noise is widened. Those that lack over half of the finalists do not count, since no postponement wins them back.

## Tests
`ledger.TestOneHospitalCannotPostponeAFinalistBecauseOfTheNoise`, seen to fail without the fix.

## Cost
Once half of a panel is down, a finalist that a few hospitals cannot finish makes all the others be reported again, with wider noise.

## What was tried and failed
On paper, counting all who lack any finalist was not enough. Four hospitals that deliver nothing would make K with one liar.

## Attempts to break the fix
120 random finals had 30 hospitals, of which 8 to 21 reported and up to four more only gave signs of life. Up to two of eight finalists failed at any number of them, and one liar withheld a third. That one was sealed in all 120.
If the others at work make no cohort, one hospital can still postpone a finalist, as the threat model says. No rule can tell that from a finalist which it cannot finish.

An independent review broke it without noise, with hospitals that finish nothing: see [S122](S122-the-stuck-decide-a-final.md).
By reading, the fix only chooses among cohorts that the same rule has passed, and one that costs too much is widened before any seal, so it opens no subtraction and overspends nothing.
