# R5: twelve files of 70 kB took a hospital to 3 GiB, again at each start

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
Each multiplied out to a circuit of 200 MiB, and a hospital with a backlog compiled all at once.

## Cause
A model's tier followed from the cost of its proof, and its memory from the size of its file.

## Fix
In the ordinary tier a hospital compiles only within a sixteenth of the limits, as members do. Any other model moves to the long tier, which holds one at a time.
The largest such network that stays ordinary takes about 20 MiB, and at most 32 are held.

## Tests
`e2e.TestABacklogOfSmallFilesFitsAHospitalsMemory`. Without the fix it failed at 3,499 MiB.

## Cost
A large circuit on few records now waits for the long tier, and its file is fetched twice. Not measured.

## What was tried and failed
Nothing.

## Attempts to break the fix
On real nodes, three teams sent 48 networks just within the ordinary tier and six large ones while a hospital was down. It reported on all 54, and peaked at 1,121 MiB.
