# F685: a node passes over a listed id in another spelling

**Status:** fixed

**Found by:** an independent test of the operators' tools, beside [F622](F622-an-id-that-begins-with-a-mark.md).

## How it showed
The list of withdrawals had `ab7`, and a set had `AB 7`. The commands refused that, but the node reported with the patient. It took a list that was edited by hand, or written by an earlier version.

## Cause
A node kept the loose form of its ids only if `allow_look_alike_records = false` was written.

## Fix
Every set keeps that form, so the node and the commands get the same verdict. A large set keeps it on disk, beside its ids' hashes.

## Cost
8 bytes for each record. An enrolled set stops at the upgrade if a listed id matches one of its own only by chance, until `allow_look_alike_records` is set.

## Tests
`enrolment.TestANodePassesOverNoOtherSpellingOnItsList` was seen to fail. `recordset.TestManyRecordsIDsAndLabelsAreKeptOnDiskAndStayTheSame` now expects one more file, and searches it.
