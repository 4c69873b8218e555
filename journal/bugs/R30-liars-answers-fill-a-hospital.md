# R30: three lying members took a hospital past 1 GiB

**Status:** fixed in pass 1

**Found by:** a listing of what hospitals and clients take in.

## How it showed
Listing what a hospital takes in found it. A hospital with a backlog fetched 32 models at once. Three members of ten answered each request with most of 32 MiB,
and then stalled. The hospital reached 1,291 MiB.

## Cause
Each answer had a bound, and the answers together had none. Members had one for their peers' answers (R4), and hospitals did not.

## Fix
Hospitals and clients read at most 40 MiB of answers from one member at a time, charged as they arrive (`link.Charged`, which members already used). Each member has its own
pool, so a liar fails only its own calls. The same attack now reaches 357 MiB. [bounds.md](../../docs/reference/bounds.md#hospitals) has the list.

## Tests
`e2e.TestThreeLiarsAnswersCannotExhaustAHospitalsMemory`, which failed without the fix.

Tests that changed: `TestAPeersLongAnswersGiveWayToAnothers` moved from package mesh to package link with its code. Its pool is three times as large, since answers are
now charged three times over, so it allows the same bytes.

## Cost
A call that would take an honest member's answers past 40 MiB fails, and goes to another member. Not measured.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading only: large models do not go through this bound, and the longest answer fits it alone, so of calls that crowd each other one always ends. The changed test allows the same bytes as before.
What a team's models take of a hospital is [R43](R43-the-largest-models-fill-a-hospital.md).
