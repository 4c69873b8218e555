# W622: PyTorch's global max pooling cannot be proved

**Status:** fixed

**Found by:** a trial as a new user would make it.

## How it showed
A network of two convolutions that ended in `nn.AdaptiveMaxPool2d(1)` was refused by a challenge on its defaults, though the reference lists max pooling.

## Cause
PyTorch exports that layer as ReduceMax, and the conversion knew only GlobalMaxPool.

## Fix
ReduceMax has the same rule.

## Tests
The case "PyTorch's adaptive max pool" in `quantize_test.go`.
