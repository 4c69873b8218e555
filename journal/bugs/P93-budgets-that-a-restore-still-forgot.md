# P93: a hospital with no memory still spent a forgotten budget in two ways

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of P60.

## How it showed
[P60](P60-lost-folder-in-a-fork.md) listed the first as a limit, and an attack on it found the second. Both break D13 or D65.
- A challenge that the restored ledger has forgotten is admitted again before the hospital starts. The hospital enrolled in it.
- The hospital starts with a settings file that lacks its training set, in a challenge with exact counts. Once the set was listed again, it was ready to train.

## Cause
The hospital judged once, at its start, by the challenges of the restore and by what was listed at that moment.

## Fix
It retires each challenge of the restore, listed or not, and any other that it lists and has not joined. Since [P95](P95-exact-counts-after-a-fork.md), their terms do not matter.

## Tests
`e2e.TestWhatAHospitalRetiresAfterARestoreThatLostNothing` and `e2e.TestATrainingSetThatIsListedOnlyLaterIsRetiredToo`. Both were seen to fail without the fix.

## Tests that changed
The second waited for the hospital to serve its test set, which P95 now retires too. It waits for the stamp that follows the question to the members, and requires the same.

## Cost
Once there has been a restore, a new hospital needs `report = true` for each challenge that it lists at its first start, and not only for those of that time. The ledger cannot tell it from one that was admitted in the lost history, and again since.

## What was tried and failed
A forgotten challenge that the operator lists only after that start passes for a new one, as its records would under any other name. To doubt every later challenge would never end. The guide has the operator keep old challenges listed for good.

## Attempts to break the fix
On real nodes, after a restore that lost nothing, a wiped hospital and a new one retired the old challenge, and their logs said why. A submission there then waited for "4 of 5 hospitals", which is the cost above: its status does not name the retirement. A challenge that was listed later was scored over all six.

That status was looked at again, on real nodes, with one and then all of five hospitals wiped. It was `collecting`, and held because "4 of 5 hospitals have reported", or 0 of 5. That is true, and is all that the ledger knows:
a hospital tells it nothing of a retirement. So it was left as it is, and the guide now says where the reason can be found.
