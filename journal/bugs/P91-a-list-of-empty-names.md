# P91: one liar's list of names took a node past 1 GiB

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of P60.

## How it showed
An attack on the bounds of the call that [P60](P60-lost-folder-in-a-fork.md) added found it. An answer of 32 MiB held 16 million empty names of challenges. Reading it allocated 1,541 MiB, and the process reached 1,061 MiB. Every member that starts reads such an answer from each peer, and every hospital that has no memory.

## Cause
The screen before parsing counted messages, and byte strings in lists, but not text in lists. A member then also put every name in a map.

## Fix
Text in lists counts towards the million parts of a message. The f longest lists of a restore are only searched, and never copied.

## Tests
`wire.TestAListOfNamesIsBoundedLikeAnyOther`, seen to fail without the fix. The figures above are of the parser alone, and not of a running node.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading only: the screen counts each name in a list, and only the lists that are not among the f longest are copied. Nothing was found.
