# P480: after a change of members, f of them could decrypt stored reports or sign a false history

**Status:** fixed

**Found by:** working out what old shares can do, and then a review of promises that had been eased.

**Upgrade:** Under rules 3, growth from four members beyond nine takes `--expose` even after every challenge has ended, and so does a removal from ten to four in one step.

## How it showed
A challenge opens among four members, so three can decrypt. Each founder's first share follows from the ledger and its identity key for ever. Once the challenge had ended, the consortium could grow to ten with no warning, and three may then lie. Those three can also sign a history that the first trust file accepts. A removal from ten to four dealt shares at a threshold of three, which counted even if it was overruled.

## Cause
The first fix refused growth only while a challenge ran, and looked at neither removals nor signatures.

## Fix
Shares and old trust files cannot be taken back, so rules 3 refuse each such change. A quorum can override that with `--expose`, naming every challenge that ever opened under such a key, or `@history` if there is none. The names stand in the signed handover. No challenge opens on a key that f members could use.

The ledger keeps each key's least threshold, receipts and `challenge show` state it, and a hospital refuses to enrol where that is no more than f.

## Cost
By default a consortium that ever had four members never has over nine, and ten become four in two changes. Growth that has already happened is not undone.

## Tests
`ledger.TestNoChangeThatIsAcceptedByDefaultPutsAThresholdWithinF`, `TestNoChallengeOpensOnAKeyThatARemovalHasUndercut` and `TestNoLiarsOfALargerRosterCanUseAnOpenChallengesKey`.
