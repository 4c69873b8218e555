# C45: two long tests took a busy machine for a hang

**Status:** fixed in pass 4

## How it showed
`make test` failed at 23a16b2 on 32 cores, at a load of about 350. `client.TestLiars` ran out of its three minutes in the twelfth of its fourteen cases, 10 s after that had begun.
The script `institutions` of `cli.TestScripts` ran out of its five minutes in its ninth part, with every earlier command done. That run was ended before the later packages had reported.

## Cause
The tests were wrong. Each limit says that it only ends a hang, but it was on the sum of all steps. On an idle machine all the scripts take under a minute.

## Fix
Each case of `TestLiars` has its own three minutes. Each command of a script has two, and fails the test even where the script expects it to fail. A script as a whole has fifteen, for the nodes, which run until they are stopped.
No assertion, and no limit within a case, has changed.

## Tests
Those two.

## Cost
A node that does not stop is found ten minutes later.

## What was tried and failed
A clock that slows with the machine's load was weighed. It would not be the same test twice.

## Attempts to break the fix
None yet.
