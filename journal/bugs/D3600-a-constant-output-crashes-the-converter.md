# D3600: a model whose output is a constant crashes the converter

**Status:** fixed

**Found by:** `quantize.FuzzOperators`, within four seconds.

## Cause
Admission accepts an output that does not depend on the record. The converter keeps such a tensor as numbers, and read its elements, of which it had none.
So `submit` ended with a panic on the team's machine. No member or hospital converts a new file.

## Fix
The converter refuses it, and says why.

## Test
`quantize.TestOtherModelsAreRefusedWithTheReason`.
