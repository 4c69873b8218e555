# X420: the converter panics on graphs that admission had just begun to take

**Status:** fixed.

**Found by:** giving the sandbox's random graphs to the converter, and holding each integer model against the runtime.

## How it showed
The converter relied on admission to refuse a stack of several images, and a classifier of constants. Once admission followed one record, both passed, and `submit` or `model check` ended with an index out of range.
It runs only on the team's machine, so no node was affected.

## Fix
A convolution, pool or batch normalisation of a stack is not proved. Constants are followed as a record's elements where a rule needs those.

## Tests
`sandbox.TestTheConverterRefusesOrFollowsAnyAdmittedGraph` fails without the fix.
