# F8: around midnight, answers about the quota followed the team's own clock

**Status:** fixed

**Found by:** an independent test of clocks, on real nodes.

## How it showed
With a slow clock, a submission just after midnight was refused for yesterday's quota. With a fast one, `status` gave 20 left just before it.

## Cause
Members tested the quota before the day. An idle ledger's time stays at yesterday, so clients went by their own.

## Fix
A member answers `wrong_day` for a day that is over. Under rules 3 it takes the ledger past midnight before it answers a confirmed read, and clients go by the ledger's day.

## Cost
The first read of an idle day waits for two blocks.

## Tests
`tallies.TestYesterdaysQuotaIsNoGroundForARefusal` and `client.TestTheDayOfAQuotaIsTheLedgers`.
