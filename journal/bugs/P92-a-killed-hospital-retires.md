# P92: a hospital that was killed on its own folder retired its challenges after a restore that lost nothing

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of P60.

## How it showed
An attack on [P60](P60-lost-folder-in-a-fork.md) found it. The hospitals were killed just after a score, as in a loss of power, and the members came back on copies with nothing lost. The hospitals retired the challenge, though the guide says that those on their own folders just go on.

## Cause
What a hospital has seen was kept only every 5 s. One that had reported since counted as having no memory, and under load that is every one.

## Fix
Each line of the audit log, which is synced before its report is sent, ends with what the hospital had seen. A start on the original folder reads the last line. It then notices a fork by itself, and need not ask.

## Tests
`e2e.TestWhatAHospitalRetiresAfterARestoreThatLostNothing`, seen to fail without the fix.

## Cost
About 80 bytes for each report, and no further sync. If the last line is torn, the hospital asks the members as before.

## What was tried and failed
Nothing.

## Attempts to break the fix
On real nodes, after a restore from one survivor, all hospitals were killed just after a score. They retired nothing, and gave the next score. By reading, a torn last line still has a hospital ask the members.
