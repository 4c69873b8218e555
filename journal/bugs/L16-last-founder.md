# L16: the last founder could not come back from a lost disk

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
Three of four founders had been replaced. The fourth started on an empty folder, and waited for ever for the three that were gone.

## Cause
A member kept the handovers only in its data folder, and asked only those in its trust file.

## Fix
Members send their handovers to any peer that has been silent for 3 s. One that has not yet found a quorum takes them from anyone, since a
quorum's signatures prove each, and starts again. So its key and the first trust file are enough, whoever is left.

## Tests
`TestTheLastFounderComesBackFromALostDisk`, seen to fail without the fix.

## Cost
One new call. After the first handover, a silent member is sent the chain every 3 s by each other one.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading gave the check behind `Introduce` empty and partial handovers, and 80,000 with a changed byte. None was taken, and none made it panic. True ones, sent one
at a time, cause one new start each at most. Whoever holds a quorum of a retired roster's keys can now bring a false handover to a member on an empty disk from any address. The
threat model has that case, and a newer trust file prevents it.
