# P170: the time of a round of training showed what each hospital's records held

**Status:** fixed in pass 3

**Found by:** an attack as a team.

## How it showed
In an attack as a team, on real nodes and busy cores, with an ordinary job at an ε of 2. Four hospitals had 150,000 records, in which 32 findings were present in 2%, 14%, 26% and 38%.
Over 46 rounds, a member got their reports a mean of 256, 289, 342 and 366 ms after a small hospital's, which is their true order. No noise covers that, and it costs no budget.

The time also followed each hospital's own result. With the clipping norm between the gradients of a right and of a wrong answer, a record took 76, 80, 84 and 88 ns where the model
was wrong on those shares of the records. That was measured without nodes. On nodes at a load of 250, 181 rounds had the worst hospital last, and did not order the other three.

## Cause
A round had no time slot, since no code of the team's runs in it. But the gradient branched on whether a record was clipped, on the sign of its error, which is its label,
on whether a scaled feature was 0, and on each hidden unit. The team chooses the norm and the scaling.

## Fix
- Clipping and rounding take the same steps on any record, and give the same integers as before.
- The gradient and its noise are padded to a processor time that follows from the job, the number of records and the machine. A round that misses that is extended as any slot is.

## Tests
`hospital.TestARoundOnEasyRecordsEndsNoSoonerThanOneOnHardOnes` was seen to fail without the padding. These are of the new parts: `hospital.TestPaddedWorkThatIsLateShowsOnlyItsExtensions`,
`hospital.TestPaddingEndsWithItsTask` and `training.TestRoundingWithoutBranchesIsTheUsualOne`. No test times the branches.

## Cost
A gradient takes up to about three times as long as before, and one on very many features about as long. The largest, of 666 hidden units on a million records, takes a core 25 s where it took up to 15.

## What was tried and failed
Padding alone would have had to allow 46 µs for a record of 2,000 features, and so 72 s for the largest set, which is past the usual stall time.

## Attempts to break the fix
By its author. Without the padding, the four hospitals' records now take 63 ns each. Of 16 shapes of model on equal, varied and sparse records, none took as long as its slot.
The attack on nodes was run twice more. The means were 246, 233, 249 and 248 ms, and then 193, 188, 197 and 184. The quickest tenth of the rounds had the true order in the first run, and not in the second.
Hidden units still branch, so a network takes up to about a third longer on varied records. Only the padding hides that, and a much slower processor could outlast it.

An independent review broke it twice: by stopping the job ([P190](P190-a-stopped-round-shows-its-time.md)), and with a slow machine ([P191](P191-padding-stalls-a-slow-hospital.md)). The rest held.
- 20,000 random jobs gave the same counts before and after the fix, on amd64 and on emulated arm64. They had ties, denormal numbers, the largest numbers, and extreme scales and norms. Training takes no NaN.
- Eight shapes of model took at most 0.8 of their slots on equal, varied, denormal and huge features. That processor is no slower on denormal numbers. With one record and 2,000 weights, the slot of 0.9 ms was missed in at most half of the tries, whatever that record held.
- Encrypting and proving the counts were not timed. The new tests passed five times with the race detector, at a load of about 200.
