# M1: one lying member made a healthy hospital absent

**Status:** fixed

**Found by:** an independent test of faulty members.

## How it showed
A liar got a sign of life in, answered "unavailable", and accepted the retry. After four of those it was sent them all, and dropped them. The score covered five of ten hospitals.

## Cause
`Post` ended at one member's unproved yes. It also benched the honest members, which had truly called the entry a replay.

## Fix
After a yes, `Post` gives the same bytes to further members, until f+1 have dealt with them. That covers signs of life, claims, memos and reports of false coin shares. Nobody is benched for calling an entry a replay.

## Cost
Each such entry takes f or f+1 more calls, in the background. The ledger still orders it once.

## Tests
`client.TestAnEntryThatALiarAcceptsAndDropsReachesAnHonestMember` and `client.TestNobodyIsBenchedForCallingAReplayAReplay`.
