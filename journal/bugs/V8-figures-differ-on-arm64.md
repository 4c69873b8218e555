# V8: figures differ in their last bits on arm64

**Status:** fixed

**Found by:** a review of what the code assumes of its compiler.

## How it showed
Under emulation, 1,534 of 2,500 scores differed in some bit, and the two tests that pin old boards failed.

## Cause
Go may fuse a product with a sum, and does so on arm64.

## Fix
The release for arm64 is compiled with no fusing at all. Rounding each product by hand would have changed the frozen formulas of version 1, and missed the standard library's.
A program that is built for arm64 without `-gcflags=all=-d=fmahash=qn` still differs, by under one part in a million.

## Cost
Not measured. The flag is one of the compiler's debugging options, so a test holds that it still works.

## Tests
`internal.TestAReleaseFusesNoProductInAFigure` found 145 fused products without the flag. With it, both tests of old boards pass under `qemu-aarch64-static`.
