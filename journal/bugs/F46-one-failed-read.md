# F46: after one failed read, a member is never whole

**Status:** fixed

**Found by:** an independent test of the operator's tools.

## How it showed
One read gave EIO during a scrub. `/health/whole` answered 503 until a restart, and a removal waited for that member.

## Fix
Only damage ends the scrubs. After any other error the member names the cure, and scrubs again in 10 s.

## Tests
`recovery.TestAScrubIsTriedAgainAfterAFailedRead`.
