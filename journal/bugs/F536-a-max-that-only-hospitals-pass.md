# F536: a time's `max` is ignored if only the hospitals' times pass it

**Status:** fixed

**Found by:** an independent test of the fix of [F341](F341-settings-that-were-ignored.md).

## How it showed
With `max = 9802` and a sample within that, a hospital's record with an event at 20,000 is read as it is. So the score is over a longer follow-up than the organiser may have meant.

## Cause
A time's `max` is not among the terms, so hospitals never learn it.

## Fix
The file of a new challenge is refused for any `max` on a time: by `challenge check`, `challenge propose`, a member's `admit challenge` and `up --challenge-file`.
Other readers pass over it, as version 2 did, so the folder of an earlier `up` opens, and so does a team's copy of an admitted file. F341's fix had refused those if the sample passed the `max`.
To put it among the terms, for hospitals to enforce, would need new rules, and the same file would no longer give the terms that were admitted.

## Cost
**Upgrade:** leave the setting out of a file that is yet to be admitted, which gives the same terms. A challenge that was admitted with one is still scored over all its follow-up.

## Tests
`challenge.TestATimesMaxIsRefusedOnlyInANewChallenge` and `local.TestARehearsalRefusesATimesMax` were seen to fail without the fix.
