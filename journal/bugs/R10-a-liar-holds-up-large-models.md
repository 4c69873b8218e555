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
If every honest holder is down for about 40 s, a liar can bring a pull down to its slowest rate, and keep it for over two hours after they are back.
A relay ends that for a submission, but nothing does for a repair. That takes more than f faults at once. It was not run, and not changed.
