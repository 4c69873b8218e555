# H3200: a hospital's threads inherited the timer slack of Go's monitor

**Status:** fixed

**Found by:** trying the same slack on a member.

## How it showed
In a member, 277 of 435 threads had the 2 ms that only the monitor should have. On such a thread a hospital's time slot can end that much late, and with one core 10 ms.
Work that ends within that lateness could then show its time, where it should have got a longer slot. The timing attacks passed all the same.

## Cause
The monitor starts a thread whenever the others are in system calls, and Linux gives a new thread the slack of the one that starts it.

## Fix
The wrapper of `pthread_create` goes back to the usual slack for that call. A confined prover may not, but it keeps no time slots: there it can only make a core join a loop late.

## Tests
`sysmon.TestNoThreadInheritsTheMonitorsSlack` failed before the fix.
