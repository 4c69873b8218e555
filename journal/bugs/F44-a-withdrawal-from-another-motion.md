# F44: an approval that was said to be withdrawn still passed its motion

**Status:** fixed

**Found by:** an independent test of the operator's commands, on real nodes.

**Upgrade:** `--withdraw` fails with `not_found` if the member has no approval of exactly that motion.

## How it showed
`member revoke team T --withdraw`, without the `--successor` of the approval, said that this member's was withdrawn. It still stood.

## Cause
With other flags it is another motion, and a withdrawal needs no approval, since one may be on its way.

## Fix
The command still voids any that is on its way. If the member had no approval there, it fails and says so.

## Cost
A withdrawal that is repeated now fails too, with words that allow for that.

## Tests
`internal/cli/testdata/institutions.txtar`.
