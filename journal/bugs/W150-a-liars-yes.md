# W150: one member's yes confirmed an invitation or an opening that the ledger refused

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of W4.

## How it showed
In an attempt on [W4](W4-old-proofs.md). One member said yes to an entry and dropped it. `challenge invite` then said that a revoked key was invited, or a key under another team's name.
`challenge open` said that a withdrawn challenge was open.

## Cause
The proved read that confirms each looked at only a part of what the entry asks for.

## Fix
An invitation is confirmed only if the key has that name and is not revoked, and an opening only if the challenge has not closed. Otherwise the other members are asked, and refuse.

## Tests
`client.TestALiarsYesConfirmsNothingThatTheLedgerRefuses`. All four cases were seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading only. The proof of a team's record holds its party too, so an honest invitation is still confirmed. An opening is called refused if the challenge closes before the read, which is true by then.
