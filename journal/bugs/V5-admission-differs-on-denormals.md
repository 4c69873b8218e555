# V5: members admitted a model that every hospital refused

**Status:** fixed.

**Found by:** an independent review of the design.

## How it showed
An unproved model with the constant 1e-40 was saved, and never scored.

## Cause
Hospitals admit in a sandbox, whose threads read denormal numbers as zero. Members do not, so the two folded the constant differently.

## Fix
The child turns that mode off on its thread while it admits, when it has no records. To test the bits in one function, as was suggested, would have left every other use of arithmetic in admission.

## Tests
`sandbox.TestAChildAdmitsAModelWithADenormalAsAMemberDoes`, which fails without the fix.
