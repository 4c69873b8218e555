# X190: a hospital's commands wrote to a data folder of a newer version

**Status:** fixed in pass 4

**Found by:** an independent test of the operator's tools, on real nodes.

## How it showed
With a folder marked as version 2, `hospital run` stopped, as the guide to upgrading says. `hospital enrol` went on, wrote there, and retired a live challenge.

## Cause
Only the node looked at the mark.

## Fix
Every command that opens the folder does.

## Tests
`hospital.TestACommandLeavesANewerDataFolderAlone`, seen to fail without the fix. The first case was run again, and nothing was written.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
An independent attempt ran `enrol`, `check`, `results`, `audit` and `run` on a real folder whose mark was newer, damaged or empty. Each refused and changed nothing, and a folder with no mark was still taken.
