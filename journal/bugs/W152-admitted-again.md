# W152: `member admit` said "admitted" of a revoked hospital, and of a withdrawn challenge

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of W4.

## How it showed
With no liar. A member who ran the command again, to undo a revocation or a withdrawal, was told "admitted". The key stayed revoked, and the challenge withdrawn.

## Cause
The command reported the motion's ballot, which stays passed. [L21](L21-calling-off-twice.md) was of the same kind.

## Fix
Once the motion has passed, the command reads the hospital or the challenge, and refuses if that has ended for good.

## Tests
New lines in `institutions.txtar`, which was seen to fail without the fix.

## Cost
One more read for each motion to admit that has passed.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading only. A challenge that has closed and was not withdrawn is still called admitted, which is true. A failed read is an error, and no confirmation.
