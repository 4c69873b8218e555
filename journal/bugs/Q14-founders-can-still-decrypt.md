# Q14: after a growth, fewer than t members can decrypt

**Status:** a [limit of the design](../../docs/limits.md), with no marked test. The members who could decrypt a challenge when it opened still can after others are added. Add members before opening one.

**Found by:** a reading of the promises against the other pages.

## How it showed
Four members opened a challenge and grew to nine, so t was 7. Three founders then read one hospital's counts from a report that was made after the handover. They used only their identity keys and the ledger. That breaks promise 27.

## Cause
A change reshares the same key, and each founder's first share follows from the ledger for ever.

## Why it is open
No fix was built. Nothing can take a share back, so none is possible for stored reports. Later ones would need a new key, and every hospital's enrolment again, which is a change of the rules. [P480](P480-an-outgrown-key.md) keeps the number above f by default.

## Tests
`ledger.TestAfterAGrowthFewerThanTMembersCannotOpenAReport` is marked.
