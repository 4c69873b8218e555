# P22: a hospital on a slow link could never enrol

**Status:** fixed in pass 1

**Found by:** an attempt to break the fix of P9.

## How it showed
At 80 kB/s, every fetch of a sample of 2.4 MB ran out of time.

## Cause
The whole sample had 20 s. That had cost only a warning, until a hospital came to wait for the comparison ([P9](P9-recognised-hospital.md)).
A hospital that refused its own records also fetched the sample again at each try, at least twice a minute.

## Fix
The fetch has 20 s for each part of 128 KiB, and the file is kept in memory.

## Tests
`e2e.TestAHospitalOnASlowLinkFetchesTheSampleAndEnrols`, seen to fail without the fix. No test covers the keeping.

## Cost
Up to 4 MiB for each challenge that a hospital has tried to enrol in since it started.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading only. The kept file is found by its hash. While a slow link fetches a sample, the hospital does not notice that another challenge has opened, and a fetch that fails starts from its first part.
