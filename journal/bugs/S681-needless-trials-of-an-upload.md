# S681: an upload on an honest line lost a sixth of its time to a trial

**Status:** fixed

**Found by:** the outside check's `team-on-dsl`, with seed 6801, on the day that uploads began to resume.

## How it showed
16 MB on 5 Mbit/s took 31 s and 18.7 MB, where 27 s would do. The check allows 30 s between two saves, so promise 7 broke.

## Cause
A push tried f other members for their speed if it would take over 24 f seconds. What a member is sent in its trial is of no use to the others.

## Fix
It tries them only if it would take over 72 f seconds, or if its bytes leave more slowly than on 256 kbit/s.

## Tests
`link.TestAPushSendsEachByteAboutOnce` allows no byte twice on a line without faults. It had 1.09 times without the fix.

## Cost
A member that looks like a line of 256 kbit/s can hold a model for up to 216 s, and not 72.
