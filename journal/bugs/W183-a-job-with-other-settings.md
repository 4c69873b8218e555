# W183: a job ran with other settings than its file gave

**Status:** fixed in pass 2

**Found by:** a hostile reading.

## How it showed
A hostile reading found it. A file with `clip = 0`, `rounds = 0` or `learning_rate = 0` made a job with the default, and one with `learning_rate = 0.0025` made one with 0.003. Nothing said so, and a job spends the hospitals' budgets.

## Cause
A 0 could not be told from a setting that was left out, and the ledger keeps thousandths.

## Fix
A file with such a 0 is refused. So is a `learning_rate` or a `clip` that rounding would change by over 1%.

## Tests
Six more cases of `jobfile.TestBadFilesAreRefused`, seen to fail without the fix, and `jobfile.TestSettingsThatRoundingHardlyMovesAreTaken`.

## Cost
Below 0.05, those two settings need to be given with three decimals, or nearly so.

## What was tried and failed
Nothing.

## Attempts to break the fix
Seventeen files were run, with −0, infinities, numbers that wrap in 32 bits, and the settings that tools/outside writes. The honest ones are taken as they are. Only `momentum` can still move by over 1%, as from 0.0004 to 0,
and the template says that a job keeps three decimals.
