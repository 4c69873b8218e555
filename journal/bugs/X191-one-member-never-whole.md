# X191: a consortium of one member was never whole

**Status:** fixed in pass 4

**Found by:** an independent test of the operator's tools, on real nodes.

## How it showed
Its `/health/whole` said for good that it had not read or fetched every block. By reading, its database was never scrubbed.

## Cause
It looked for gaps once for each peer, and had none.

## Fix
It looks at least once.

## Tests
`recovery.TestAMemberWithNoPeerComesToHoldEveryBlock`, seen to fail without the fix. The first case was run again, and the member was whole.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
An independent attempt on real nodes saw the only member whole after a stop, a kill and its replacement, and not whole with one damaged byte.
Its message then said to delete the ledger and fetch it from the others, of which there are none, and doing so began the ledger anew.

That is [X194](X194-advice-for-the-only-member.md).
