# P110: a liar and one member that had missed a second restore could hide it from a hospital

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of P100.

## How it showed
An attack on [P100](P100-too-few-rule-out-a-restore.md) found it, with stand-ins for the members. There had been two restores. A liar and a member that had missed the second both told of the first, and one of the two that knew was 2 s late.
A hospital with no memory took the first for the last. It kept a challenge that was admitted between the two, or on a copy from between them kept all, and would spend a forgotten budget again. That breaks D13.

## Cause
P100's quorum was needed only to rule out every restore. To rule out a later one, f+1 of 2f+1 answers still sufficed.

## Fix
The hospital asks on until 2f+1 answers would have it retire no more than it is about to, or all the members have answered. It compares what it would retire, since honest members note one restore at slightly different heights.

## Tests
`hospital.TestAHospitalRulesOutASecondRestoreOnlyOnTheWordOfEnoughMembers`, seen to fail without the fix. The stand-in of P100's test gained a list of names, and its cases are unchanged.

## Cost
P100's cost now holds after a restore too. If the members that are up disagree on what a hospital with no memory must retire, and fewer than 2f+1 agree, it waits for another member.

## What was tried and failed
Nothing.

## Attempts to break the fix
**One succeeded, on real nodes.** Honest members could disagree for good after one restore, and the cost above then came with only f dead: [P123](P123-a-slow-member-notes-later-challenges.md).
By reading, a further answer never takes back that enough agree, and the questions end with the call.
