# F520: asking silent members again slowed a pull on a narrow line

**Status:** fixed

**Found by:** an independent reading of the fix of R10.

## How it showed
In simulated time, 20 MiB at 16 KiB a second take 21 minutes. Beside 3 members that hang they took 26, and beside 10 they took 52.

## Cause
Every 40 s the pull asked each silent member again, and each such turn made its patience a quarter longer, as if the line were at fault.

## Fix
A member that is asked again and sends nothing adds no patience. The next asking waits 20 times as long as the last one lost, if that is over 40 s.

## Cost
Beside several silent members, a liar that drips keeps a pull for longer after an honest holder is back: 20 times the time that they cost, in place of 40 s.

## Tests
`link.TestAskingSilentMembersAgainCostsASlowPullLittle` allows 15% more time, and was seen to fail before. R10's own test is unchanged.
