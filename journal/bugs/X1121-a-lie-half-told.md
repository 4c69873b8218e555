# X1121: the benchmark's hospital that asks for two coins sometimes behaved lawfully

**Status:** fixed.

**Found by:** `bench faults --seed 627537036` and `--changing --seed 1160052390`, in which the checker held promise 91 to be broken.

The blocks of both runs show one commitment taken for each seat of those tallies, so no hospital had two coins.

- In the first, the ledger stood still for 4 s, and two false commitments to announced tallies reached no block. The true ones were then the first and only ones there.
- In the second, the liar kept its exact proofs only from the members that it had lied to. They were vouched for just after two more had taken office. Such a report needs no coin.

## Fix
The liar repeats a false commitment until the tally is saved, and keeps its exact proof from every member. The checker is unchanged.

## Tests
`rogue.TestAHospitalThatAsksForTwoCoinsNeverTurnsHonest`.

## Independent reading
The lie is told to more members and for longer, and the checker asks the same. Package `rogue` passed. No drawn workload was run.
Two lawful cases are no longer played: an exact proof sent to a newcomer, and a true commitment after a forgotten false one. The liar also reads the ledger before each early commitment, so that leaves a little later.
