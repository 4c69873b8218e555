# W20: lies about noise added up in step

**Status:** open. A hospital that lies about its noise cannot aim it, but can widen it, and intervals and ranks do not allow for that.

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

## What is left
With one such liar among five hospitals, 41 of 200 intervals of accuracy missed. `score.TestIntervalsCoverThoughAHospitalWidensTheNoise` shows that, and is marked as expected to fail.
Allowing for one liar would multiply every score's allowance for noise by 1.8 among five hospitals, or by 6 in a study, and would not hold against two. A cure takes a proof that the noise was drawn fairly. Neither was built.

## Attempts to break the fix
A hostile reading gave all hospitals the same signs again, and the test failed three times of three, with counts off by 17 σ.
