# Q44: a sampled proof lets a few false results through

**Status:** a [limit of the design](../../docs/limits.md), with no marked test. A hospital that lies about a few records will probably pass. Each score states the bound.

**Found by:** a reading of the promises against the other pages.

## How it showed
Eight hospitals each gave one of 60 records a false result, under a sample of one in seven. Seven of the reports passed every check, with the members' own coin and one try each. That breaks promise 53.

## Cause
Only the records that the coin draws are proved.

## Why it is open
No fix was built, and no sample can catch every lie. `proof_sample = "all"` proves each record, where that fits in a report ([Q47](Q47-a-wide-network-gets-a-thin-sample.md)). As the default it would multiply a large hospital's work by its stride, and still leave those that do not fit.

## Tests
`proving.TestOneFalseResultIsCaughtUnderASample` is marked.
