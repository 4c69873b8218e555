# F684: made-up teams of many challenges took a member past `memory_mib`

**Status:** fixed

**Found by:** a review of `3cb015e8`, by reading, as a part of [K24](K24-made-up-teams-fill-the-disks.md).

## How it showed
The floods of `e2e.TestCallsThatAreTurnedAwayTakeNoMoreThanTheStrangersShare` and `TestBodiesThatAreNeverReadTakeNoMoreThanTheStrangersShare` were sent with the keys of three teams in each challenge.
Each cell is a real member's peak in one run, in MiB, with everything on three cores. The bound is 1,024.

| challenges | calls | bodies |
| --- | --- | --- |
| 1 | 279 | 350 |
| 12 | 813 | 390 |
| 24 | 1,061 | 373 |
| 24, with the fix | 439 | 359 |

## Cause
A call gets its goroutine, and a body its buffer, before anyone is charged, so only rates bound those. Each challenge had rates of its own, and nothing bounded their sum.

## Fix
All teams together get twice one challenge's rates of frames and of bytes. A challenge has one place in the queue for those, and a team one in its challenge's, so floods in others cost it one turn each.

## Cost
A member takes at most 20,000 calls and 192 MiB a second from all teams. So floods in other challenges now slow an honest one: beside twelve, twenty teams together sent 14 MB a second, against 129 before, in one independent run each.

## Tests
`link.TestAFloodTakesItsRatesAndDelaysAnotherCallerByAFewTurns`, seen to fail, and `api.TestTheTeamsOfAllChallengesShareARateThatNoNodeWaitsFor`. The run on real members depends on the machine's speed, and is not kept as a test.
