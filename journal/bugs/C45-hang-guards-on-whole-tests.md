# C45: two long tests took a busy machine for a hang

**Status:** fixed in pass 4

**Found by:** a run of `make test`.

## How it showed
`make test` failed at 23a16b2 on 32 cores, at a load of about 350. `client.TestLiars` ran out of its three minutes in the twelfth of its fourteen cases, 10 s after that had begun.
The script `institutions` of `cli.TestScripts` ran out of its five minutes in its ninth part, with every earlier command done. That run was ended before the later packages had reported.

## Cause
The tests were wrong. Each limit says that it only ends a hang, but it was on the sum of all steps. On an idle machine all the scripts take under a minute.

## Fix
Each case of `TestLiars` has its own three minutes. Each command of a script has one, or two with `--wait`, and fails the test even where the script expects it to fail. A script as a whole has fifteen, for the nodes, which run until they are stopped.
No assertion, and no limit within a case, has changed.

## Tests
Those two, and `client.TestALiarCostsACallOneDelayAtMost`.

## Cost
A node that does not stop is found ten minutes later, and so is a `run` or `up` that should have been refused. In the last fifteen minutes of a UTC day the scripts wait for the next, which can outlast the ten that a plain `go test` allows.

## What was tried and failed
A clock that slows with the machine's load was weighed. It would not be the same test twice.

## Attempts to break the fix
An independent review agreed that the tests were wrong, and planted hangs with the limits shortened. Each failed its test: in a command, in one under `!`, in `! tallyboard member run` and `! tallyboard up`, and in a client's call after a lie.

But the sums had also caught some calls that were only slow, so two things were mended:
- With 12 s planted after each lie, the first three cases together took over the old three minutes, and each passed. `TestALiarCostsACallOneDelayAtMost` has a false clock, and failed with that plant.
  It allows no time for a lie, a failure, a refusal or a busy member, and one delay for silence. It is of the loop that calls share, and not of streams.
- At first each command had two minutes, so up to thirteen could have waited out their `--timeout` and then succeeded, where five had failed a script. Now one fails it.

Commands that each lose from some 12 to 35 s failed the longest script before, and pass now. No limit by the clock tells that from a load of 350.

The two tests whose skips became failures were checked too. Neither branch can be reached by chance. `ledger.TestAnyDoubleVoteThatConsensusCountsGoesOnRecord` has a random nonce, but the check with the cofactor holds for every one, and 500 runs passed.
The models of `e2e.TestABacklogOfSmallFilesFitsAHospitalsMemory` are fixed, and whether one is proved follows from constants, and from no measurement or feature of the processor. All twelve were proved in a run of that part.
