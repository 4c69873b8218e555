# O10: a removal took effect on old words of readiness, and stopped the ledger

**Status:** fixed

**Found by:** an independent test of changes of members, on real nodes.

## How it showed
Two of the four who were to stay said that they were ready. One of them later went down, a third came back, and the handover left two of four running.

## Cause
A word counted for as long as the change waited. So did a newcomer's.

## Fix
Under rules 3, once the last word is in, all are asked again until they answer within seconds of each other. Each word names the asking, so a liar cannot repeat an old one. The block after the last word judges the time, since that word's own may be stale.

To ask instead for the handover's signatures from those who stay would not do. By then the change cannot be overruled, and members answer no confirmed read.

## Cost
A few blocks more for each change. A member can still fail in the seconds between its last word and the handover.

## Tests
`ledger.TestAChangeTakesEffectOnNoOldWordOfReadiness`.
