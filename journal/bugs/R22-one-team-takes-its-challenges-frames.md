# R22: one team could slow the other teams of its challenge to two frames a second

**Status:** fixed in pass 1

**Found by:** a hostile reading of the fix of R3.

## How it showed
A hostile reading of R3's fix found it. With a frame waiting on each of 5,000 connections, any other frame of that challenge's teams
would wait half a second, and a model of 1 MiB has 64. One address could do the same to all strangers.

## Cause
Bytes wait for their party's turn before their group's. Frames had only the group's.

## Fix
A frame first waits for its team's turn, or else its address's, at half of the rate. Two teams of one challenge, or two addresses, can still
use the whole rate up, and slow the rest of their own group.

## Tests
`link.TestOneTeamsFramesLeaveRoomForItsChallengesOtherTeams`, which failed without the fix. It tests the rates alone: no flood was run.

## Cost
One party can make 5,000 calls a second, where it could make 10,000.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading only. A team that is in several challenges gets half of each one's rate, and no more of any. Connections that have made no request share a rate, which two
addresses can use up, but a first call does not wait for it, and with 2,048 connections the frame after that waits a fifth of a second, once. Nothing was found.

## What was left, and its fix
In simulated time, with 600 connections, two teams or addresses made another's frame wait 7 ms, and three 60 ms. Four teams made each of its reads wait 195 ms. The wait grows with the connections, since each had a place in the queue for the shared rate.

A party now has one place in that queue, for frames and for bytes, so another waits one turn for each flooder. Whoever finds the rate unspent queues for nothing, and so none of it is lost. A connection that is closed or evicted takes no turn.
All strangers' bytes still share one queue.

`link.TestAFloodTakesItsRatesAndDelaysAnotherCallerByAFewTurns` was seen to fail without that. The cost is one more lock for a frame or a read that must wait.
