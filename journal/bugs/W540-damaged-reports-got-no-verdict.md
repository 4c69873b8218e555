# W540: reports that every member had damaged were no finding of an audit

**Status:** fixed in pass 4

**Found by:** an independent attempt to break the fix of W512, on real nodes.

## How it showed
One score's evidence was damaged at all four members. The audit ended with no verdict, and blamed a slow link. The second fix of [W512](W512-an-audit-that-was-cut-off.md) had brought that.

## Cause
Reports are fetched while their receipt is checked. When the time was up, the call for the receipt gave its own error, in which no member had failed, and dropped that of the call for the reports.

## Fix
The inner error is passed on. A member that only says that it is busy now counts as one that has not failed.

## Tests
The case "every member has lost the reports" of `audit.TestRun`, seen to fail without the fix. The first case was run again, and was a finding. No test has the busy member.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
An independent attempt on real nodes flipped one bit of a score's evidence at every member, and got a finding in 4 of 4 audits, also with one member paused or down. With the shares damaged too and one member paused, 2 of 2 ended unfinished, as W512 allows.
None of 24 audits failed an honest ledger, with slow links, drops, restarts, one member down, or three members' evidence damaged. A busy member was not tried.
