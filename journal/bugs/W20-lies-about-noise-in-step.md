# W20: lies about noise added up in step

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
25 liars moved each count by 17 times the stated σ.

## Cause
The coin gave one sign to the sum of all the hospitals' noise.

## Fix
The coin gives each hospital signs of its own. That change came before this pass.

## Tests
`LiesAboutNoiseDoNotAddUpInStep` passed 20 times of 20, and its mark is gone. It failed at ba3a578, by the report that found it, and again in the attempt below.

## Cost
None now. A liar can still widen the noise, though not aim it. Each score's words say by how much, and its intervals do not allow for that.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading gave all hospitals the same signs again, and the test failed three times of three, with counts off by 17 σ.
