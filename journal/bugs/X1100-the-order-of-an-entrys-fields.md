# X1100: an entry that follows the specification is refused

**Status:** fixed, in the specification.

**Found by:** the outside check's *stale-requests*.

## How it shows
The specification had fields in rising order of number, which is how Python writes them. Go writes the member of a `oneof` last, and members take only Go's encoding.
So a second client's `Entry` with an `expires_ms`, and a step with a lower number, was refused as not canonical. No other message has such a pair of fields.

## The fix
Version 1's ledgers hold entries in Go's order, so that order stays, and the specification now states it.

## Tests
*stale-requests* encodes invitations as the specification says, and one of them must count.
