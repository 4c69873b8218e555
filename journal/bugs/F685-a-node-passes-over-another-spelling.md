# F685: a node passes over a listed id in another spelling

**Status:** open

**Found by:** an independent test of the operators' tools, beside [F622](F622-an-id-that-begins-with-a-mark.md).

## How it shows
The list of withdrawals has `ab7`, and a set has `AB 7`. The commands refuse that, but the node reports with the patient. It takes a list that was edited by hand, or written by an earlier version.

## Cause
A node keeps the loose form of its ids only if `allow_look_alike_records = false` is written.

## What was weighed
Not built: to keep it always takes 8 bytes for each record, and would stop an enrolled set at an upgrade if an id matches by chance. It cannot be worked out when a list changes, since a node keeps only the hashes of its ids.

## Tests
`enrolment.TestANodePassesOverNoOtherSpellingOnItsList` is marked.
