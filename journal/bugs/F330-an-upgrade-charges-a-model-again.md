# F330: a proved model that was sent again after an upgrade was charged again

**Status:** fixed

**Found by:** a review of the cost of the fix of [A7](A7-a-kept-model-on-other-terms.md).

## How it showed
Version 2 submitted an ONNX file. After the upgrade, the same command made a new submission, and took quota and privacy budget.

## Cause
A submission's id covers the hash of what is sent. Version 1 sent the ONNX file, version 2 its integer model, and A7's fix gave that another salt.

## Fix
Only the team's own file links those hashes, so the fix is in `Client.Send`, which the command and both packages pass. On a consortium that was founded before version 3, it works out the earlier forms, of a pair too,
and looks for each under all of the team's keys. If one is saved, it sends that form, and keeps the `.model` file that checks that submission's receipt.

## Cost
Two or three more reads before a proved model is sent to such a consortium. Other bins are still other work, and version 1 fitted its bins otherwise. So its submission is found only with the same bins, or with none.

## Tests
`client.TestAModelThatAnEarlierVersionSentCountsOnce`, seen to fail without the fix.
