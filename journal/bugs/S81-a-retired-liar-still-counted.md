# S81: in two counts, a retired liar and its successor made f+1

**Status:** fixed in pass 2

**Found by:** a hostile reading of the ledger's rules.

## How it showed
A hostile reading of a handover beside the counts that came after it. With never more than f liars at a time:
- One said that an honest report lacked its coin, and was replaced by another who said so too. The seal counted it, so the score stated a wider bound, and that a hospital had done without its sample.
- Blocks from those two alone ended the wait for a hospital that had claimed an overrun. They could leave its report out of each, and so take its cell out of the score.

## Cause
A handover takes the retired member's word out of every open count, and these two were not in its list.

## Fix
It takes the member out of the timer's proposers. It drops a report's vouches altogether if they are too few to count, have that member among them, and any said that the coin was lacking. The others vouch again, as for any vouch that the state lacks.

## Tests
`ledger.TestARetiredLiarAndItsSuccessorCannotSayThatAReportLacksItsCoin` and `TestARetiredLiarAndItsSuccessorCannotEndTheWaitForAnOverrun`, both seen to fail without the fix.

## Cost
Such a report counts about a second later.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading only. A member whose vouch was dropped makes it again, since the state lacks it. A report that counted before the handover had at most f liars among its vouchers.
