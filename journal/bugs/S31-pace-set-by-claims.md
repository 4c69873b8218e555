# S31: one hospital still set the pace of all scores, by claiming overruns

**Status:** fixed in pass 1

**Found by:** a hostile reading of the fix of S3.

## How it showed
A hostile reading of [S3](S3-one-hospital-sets-the-pace.md) found two ways, both on models that are not proved. With one claim every 59 s, the last of 40 scores came after 38 minutes.
A hospital that claimed all 40, and then delivered one every ten minutes, held every score to that pace while the panel had one cell.

## Cause
A claim reset the stall timer whether or not the hospital lagged. A report on the oldest claimed tally reset the timer for overruns, however old the next one was.

## Fix
A claim takes off the stall timer what a report would, and while the hospital lags the later report on that tally takes nothing more.
If the next claimed tally is one on which it would lag, a report takes only a quarter of the stall time off the timer for overruns. Finals are exempt, as before.

## Tests
Seen to fail first: `OneHospitalThatDripsItsClaimsDoesNotSetThePaceForAll`, in its case without reports, and `OneHospitalThatDripsWhatItHasClaimedDoesNotSetThePaceForAll`.
A guard: `HospitalsThatAllOverrunAreWaitedForAtAnyPace`. None ran on real nodes.

## Cost
An honest hospital that is five stall times behind three quarters of the others must find or finish four overruns in each stall time, or scores go on without it.
A liar can still hold a queue for ten stall times and more, once, while there is no cohort without its cell.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading went through claims made singly, all at once and on several panels, and found no faster way to hold a queue. It ran no new case.
Both timers look only at the next tally, so one on which most hospitals are still at work resets them. That takes a team's heavy model between each two others, where an honest hospital is as slow.
