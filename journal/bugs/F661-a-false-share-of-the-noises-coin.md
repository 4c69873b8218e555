# F661: a false share of the noise's coin goes on no record

**Status:** a [limit of the design](../../docs/limits.md), with no marked test. Such a share is refused, and changes no score, but the member that sent it is not named, as promise 28 says that it is.

**Found by:** an independent test of the proofs, as a lead.

## How it showed
One member sent another's share of a sealed tally's coin as its own. The member that got it decrypted the right counts with the other shares, and accused nobody.

## Cause
A `NoiseCoinShare` is not signed, so whoever gets a false one cannot show who sent it. Nor does it name its sharing or generation, so an honest member's share from before a resharing or a recovery fails in the same way.

## Why it is open
It needs a signed share that names both, a kind of evidence that the rules and the audit can judge against the sealed sum, and members that refuse unsigned shares from the switch on. A mistake in that would put an honest member on record for good.
It has not been built. The liar gains no more than by sending nothing.

## Tests
`tallies.TestAFalseShareOfTheNoisesCoinGoesOnRecord` is marked. `tallies.TestAFalseShareOfTheNoisesCoinChangesNoScore` passes.
