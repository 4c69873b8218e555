# S1060: a team's trial of its model made way for all other work

**Status:** fixed

**Found by:** tracing a slow submission in the outside check's `team-on-dsl`.

## Cause
The trial used the sandbox as a hospital does, with 10 added to its nice value. On two cores beside ten busy processes, `model check` took 4.1 s.

## Fix
A team's sandbox keeps its priority. The same took 1.8 s. [That scenario can still miss its limit.](../2027-01-08-models-on-narrow-lines.md)

## Tests
`sandbox.TestARunInTheForegroundMakesWayForNothing`.

## Independent reading
It found nothing. Only a team's trial sets the option, and confinement does not depend on it. The test and package `trial` passed. No test sees that the trial sets it, and the timing was not repeated.
`sandbox.TestARunThatGetsNoCoreIsRepeatedAtTheUsualPriority` failed both times that it was run. That was at a nice value of 19, where a child cannot be lower than its parent. It was not run at another.
