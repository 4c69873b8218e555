# R102: three liars' answers took a starting member past 1 GiB

**Status:** fixed in pass 2

**Found by:** an attack on the list of bounds.

## How it showed
In the [third attack on the list of bounds](../2027-01-05-floods-again.md), three of ten members answered each request for last votes with a third of a million empty handovers, and 30 MiB beside them.
A member that restarted reached 1,061 MiB.

## Cause
An answer is charged only while it is read. Once parsed, one of a million parts takes about 150 MiB, and a start keeps every peer's answer until enough have come.

## Fix
The answers that a member asks several peers for at once may have 65,536 parts: last votes, states for a start from a snapshot, decisions, and shares. Any other answer keeps its million.

## Tests
`e2e.TestThreeLiarsAnswersAtAStartExhaustNobodysMemory` was seen to fail without the fix, and now takes the member to 622 MiB. `wire.TestAnAnswerThatSeveralMembersGiveAtOnceHasFewParts` has the limit, and was not run without it.

## Cost
A consortium can have about 5,000 handovers among 12 members, or 900 among 100. A restore can name about 60,000 challenges.

## What was tried and failed
Nothing.

## Attempts to break the fix
By its author. With 65,472 parts and the same 30 MiB, which pass, the member reached 486 MiB. The other kinds of answer were not sent to a process.

A hostile reading looked for an honest answer that is now refused, and ran nothing. A block is one string however large, so a page of 64 decisions has 65 parts. A set of shares has t + 1.
Last votes among 100 members have under 200 beside their handovers and their restore, and a state for a start has no list that grows with the ledger. It found no cost but the one above.
