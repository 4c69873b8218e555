# R3401: the ties after a centred round left out the lost weight

**Status:** fixed

**Found by:** an independent test of the centred round.

## How it showed
With honest parties on 20,000 patients, a tenth of the finalists had their exact place outside `tied_if_fair`, against a hundredth in a plain final.

## Cause
The centred noise is so small there that the patients who lose weight move a figure more than it does, and the deviation counted only noise.

## Fix
The deviation includes an estimate of that, from the decrypted lengths. In simulation 2.2% are then outside, and under 0.5% on the three smaller sets.

## Tests
`ledger.TestACentredRoundRanksByBothRoundsOnceItHasEnded`.
