# X760: after a switch of rules was called off, everyone was told to upgrade

**Status:** fixed

**Found by:** reading the output of `call-off-twice.sh`, while its processes were stalled at random.

## How it showed
`consortium show` printed `next rules  version 2 from height 0; upgrade before then` under version 2.

## Cause
Calling off is a switch to the present version, which takes effect with the next block. An idle ledger makes one in five minutes.

## Fix
Only a later version is shown.

## Tests
`operator.TestASwitchOfRulesCanBeCalledOffASecondTime` now refuses any such line.
