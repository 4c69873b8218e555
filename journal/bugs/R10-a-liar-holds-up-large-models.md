# R10: one liar's relays held up every large model for hours

**Status:** fixed in pass 1

**Found by:** a hostile reading.

## How it showed
A hostile reading found it. A liar relays three submissions of large models that no honest member has, and sends them as slowly as a pull
allows, which is over two hours for 128 MiB. Meanwhile a member pulled no other large model. A team whose submission was among them was told
by every member that it was "still fetching the model", and could not upload it.

## Cause
All pulls shared three turns, there was one pull for each model, and any pull kept the model's team from uploading.

## Fix
A pull on the word of f members or fewer takes a turn of the first of them, and asks only them. One model can have a pull for each such
member, and the first to succeed ends the rest. Only a pull on the word of more than f keeps a team from uploading.

## Tests
`tallies.TestALiarsRelaysHoldUpNoOtherLargeModel`, which failed without the fix.

## Cost
A slow member can begin a second download of a model once f+1 others have it. Models from one holder are pulled one at a time. Not measured.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading found no way to keep a model from a member while an honest holder is up: each relay from that holder starts a pull of its own, which ends the rest.
But if every honest holder was down as a repair began, a liar could keep that at its slowest rate after they were back: 20 minutes for 20 MiB.
A pull that has far to go now asks those that were away again every 40 s, which costs the bytes in flight. `link.TestAPullLeavesALiarOnceAnHonestHolderIsBack` was seen to fail.
