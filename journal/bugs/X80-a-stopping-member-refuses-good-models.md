# X80: a member that is stopping refuses good models

**Status:** fixed in pass 2

**Found by:** the outside check.

## How it showed
The outside check's *burst*, with seed 120524, broke D19. All four members got SIGTERM together, while up to 24 submissions were under way. Nine of those ended within 0.5 s in `bad_model`, with the text "context canceled".
One of the nine was saved 9 s later, once the members were back. Nothing that was confirmed was lost, and no count was wrong.

## Cause
Since the fix of R26, `admitSmall` in `member/tallies` first waits for room, for as long as the worker lives. Once the member is stopping, that wait ends at once with an error, even if there is room.
`admitFile` takes every error but `proving.ErrLarge` for a fault of the model. The client rightly believes a refusal from f+1 members, and does not try again. A member that had admitted the model just before can still get it saved.

## Fix
An admission that fails while the member is stopping gives no verdict. The member answers as one that is unavailable, so the client tries again.
The two other paths of admission wait for their turn outside `admitFile`, and so never had the fault.

## Tests
`tallies.TestAMemberThatIsStoppingRefusesNoGoodModel` failed five times of five without the fix, with the same text, and has lost its mark.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
*burst* held with seed 120524 after it. A second reading, which ran nothing else, went through each place where a member makes a refusal of another error, and each wait for room.
Only a false proof becomes `bad_proof` or an accusation, and no other wait ends in `bad_model`. The client asks again after any error that is no refusal.

A third reading found [R120](R120-a-model-refused-by-old-limits.md), in a member that is behind. It also went through a hospital's claims, and found nothing there.
A hospital makes none once its task has ended. It waits for coins and deliveries without end, and blames a report only on f+1 refusals of it.
