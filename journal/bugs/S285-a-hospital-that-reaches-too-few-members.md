# S285: a hospital that reaches eight members of twelve holds up every score

**Status:** fixed

**Found by:** the outside check, with 12 members, 15 hospitals and proofs.

## How it showed
One honest hospital was cut off from four members under load. Nearly every score waited 118 s. One of its reports counted after 57 s, which restarts the stall timer.

## Cause
1. A task that waited for its coin counted as work, so the hospital kept asking for time. A coin needs nine members.
2. Once their streams had timed out, four members could say only `unreachable`, and only the other eight could say `no_report`. Each word needs nine.
3. A report that needed no coin was stuck too. It goes whole once nine fragments are answered, and a cut stream answers only by timing out. That may be the report at 57 s; we did not confirm it.

## Fix
1. A hospital asks for no time for a coin while fewer than a quorum answer its pings. It takes that back at once when they do.
2. A member that has lost a hospital says `no_report` too.
3. A report goes whole if too few members are in reach, and the answers to its fragments have stopped. The others then fetch it, so it counts.

The ledger's rules did not change. Reading the code showed one more fault: among twelve members a `CodedReport` is under 512 bytes, so a member that was still checking one took no report to be arriving. It now counts one as arriving; that has no test of its own.

## Tests
`e2e.TestAHospitalThatReachesTooFewMembersForACoinMissesItsDeadline` and `e2e.TestAHospitalThatReachesTooFewMembersForItsFragmentsStillCounts` both failed before.
The first had no score in five minutes, and the second left the hospital out.
In one run on a busy machine, three scores in a row now waited 7.8, 1.2 and 0.3 s in the first, and 5.8, 2.5 and 2.6 s in the second. The outside check has `half-cut-hospital`.

As an overload, `surge-default.json` was cut to 90 submissions in 3 s, 20 hospitals, a million records and 20 reads a second, on eight shared cores. Scores waited up to 48 s, and every one covered every hospital.

## Cost
With f members down, a hospital that loses one more link for about 7 s while it waits for a coin misses its deadline. It had the stall time before.
A hospital that owes a report also pings each member that has not answered within a second.

## What was tried and failed
Two things were rejected without being built.

- To ask for no time during any wait for a coin. In a rush the largest hospital commits last, and would be blamed for a slow ledger.
- To call a worker hung by its process's CPU time. A starved hospital uses as little as a hung one that only follows the ledger. So a worker that hangs before it has made a report still costs the stall time.

## Attempts to break the fix
Two independent readings found the cost above, and a race: after a pause of the members, a stale `needs_no_time` could stand for over a second. The hospital now looks every 50 ms.

By reading, two cases still cost up to the stall time. One of exactly nine members in reach may answer pings and withhold its share. Or every cut link may break in the middle of a request, which its member takes to be arriving.

## A share that is withheld
A hospital that reached a bare quorum, of which one gave no good share, did not count as stuck. It now does after two rounds of asking, if more than f members have given shares and it lacks no more than it has members out of reach.
By its timers, that costs a score about 12 s in place of the stall time. One round would be quicker, but with f members down, a member that is only busy could then have hospitals left out.

It was not run on real nodes. `coordinator.TestAHospitalWhoseBareQuorumGivesNoCoinIsStuck` has a hospital ask three members over real links, of which one withholds its share. It was seen to fail if `TossCoin` does not note the lack, which an earlier form of it missed.
Its first form had no share come at all. With at most f liars that means a slow ledger, which `TestNoShareCountsAsWithheldBeforeAnHonestMemberHasGivenOne` holds apart.
