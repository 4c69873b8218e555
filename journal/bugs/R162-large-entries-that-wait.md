# R162: one member's large entries took another's memory, outside its budget

**Status:** fixed in pass 3

**Found by:** an attack on the list of bounds.

## How it showed
An attack on the list of bounds found it. One member posted approvals of 242 KiB to a real member, many copies of each, and hung up. In a minute that member reached 887 MiB, with nothing else to do.
A second run, on busier cores, reached 485, and one with the fix 430. By arithmetic the rate allowed 1.2 GiB, all of it on top of the budget. No run passed 1 GiB.

## Cause
A member keeps an entry that it has taken on until a block holds it, or for a minute. Its author's rate counted entries, and not their bytes.

## Fix
An entry counts once more for each 4 KiB. So one key has at most 20 MiB waiting. A hospital's rate is as it was, which allows it 65 MiB.

## Tests
`api.TestOneKeysEntriesThatWaitForABlockTakeLittleMemory` was seen to fail without the fix.

## Cost
After 8 MiB, which is two of the largest samples, a key posts 200 KiB a second to each member. It is told when to try again.

## What was tried and failed
Nothing.

## Attempts to break the fix
Its author's were by reading. The largest entry counts 65 times, which is far below the burst. An entry that is on its way is not counted again. What waits is still outside the budget, and many keys in league were not tried.

A second, hostile reading found nothing. Only an entry that the rules would take is counted, so a liar cannot spend a key's rate on one that has been accepted. Members' own vouches and deals do not come this way, and a hospital counts as before.
