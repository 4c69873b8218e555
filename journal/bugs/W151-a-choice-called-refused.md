# W151: a choice for the final that counted was called refused

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of W4.

## How it showed
In an attempt on [W4](W4-old-proofs.md). One member got a team's choice in just before the close, and did not answer. The others then refused the same entry, since the challenge had closed.
The team was told so, and took its latest submission for its finalist.

## Cause
The client read the ledger after a refusal only if that was for a replay. Several rules check the close or a quota first.

## Fix
It also reads after a refusal as `closed`, `quota` or `conflict`, and passes that on only if the entry has had no effect.

## Tests
`client.TestAChoiceThatCountsIsNotCalledRefused` was seen to fail without the fix.

## Cost
Each such refusal takes one more read.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading only, for a refusal that the further read would now hide. Each caller's condition was held against the order of its rule's checks. A wrong sample is malformed, and is still refused. A withdrawal after its motion has passed does not move its turn, and is still refused.
