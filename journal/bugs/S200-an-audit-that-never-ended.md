# S200: an audit never ended if its link dropped while it fetched blocks

**Status:** fixed in pass 4

**Found by:** an independent test of the clients and the readers of files, on real nodes.

## How it showed
With `--timeout 5s` and its proxy killed, `audit` was still running after 45 s.

## Cause
Only the first read and each piece of evidence had the time limit. The pages of blocks had none.

## Fix
Each page has it.

## Tests
`audit.TestAnAuditThatIsCutOffGivesNoVerdict`, seen to fail without the fix. The first case was run again, and ended after 5 s.

## Cost
A link that cannot bring a page, of a mebibyte or more, within `--timeout` needs a longer one.

## What was tried and failed
Nothing.

## Attempts to break the fix
An independent attempt on real nodes cut the link at 18 points of an audit with `--timeout 5s`, and each audit ended within 21 s. So did those over links that were too slow for the blocks.
