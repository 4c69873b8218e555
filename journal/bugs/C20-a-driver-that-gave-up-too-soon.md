# C20: the driver of mixed worlds could call a ledger stuck before it had offered a decryption

**Status:** fixed in pass 3

**Found by:** a run of the mixed worlds on fresh seeds.

## How it showed
Of 3,000 fresh worlds at 0ea0b0e, that of seed 308165231141 ended with a sealed tally that was not published.

## Cause
The test was wrong. Its members offer each decryption in three turns of five, and it took ten turns with no change for rest. A trace of its draws showed that they had withheld this one in all twelve turns since the seal.
So the rules had refused nothing. The fixed seeds of `make test` cannot fail in this way unless their draws move.

## Fix
A turn in which chance withheld every decryption that was due does not count towards rest. No draw has changed, and ten turns in which one is offered and nothing moves fail the world, as before.

## Tests
That seed is now pinned in `mixed.TestEveryFeatureTogether`. It failed before the change, and passes with it.

## Cost
None.

## What was tried and failed
The first form discounted each turn in which any decryption was withheld. That was less strict than it had to be, as the reading below found.

## Attempts to break the fix
A hostile reading traced the old driver on that seed. Tally 19 was sealed in turn 191, and its decryption was withheld in each of the next twelve. So the test was wrong.
With a planted rule that refuses that tally's decryption, the new driver fails the seed. Rules that refuse one tally's, every third's and all were then planted on six seeds, and both drivers failed all 18 worlds.

The first form was more patient with a refusal that ends by itself. While several decryptions wait, a turn counted only if all were offered, so one of them could be refused more than ten times.
A rule that refuses every third tally for 20 blocks failed four of eight worlds under the old driver, and two under that form. For 8 or 12 blocks, it failed none under either.
A driver that discounts a turn only if no decryption at all was offered failed three of the eight, and passed the seed above. That is the one that was kept, after a second reading and a run of the whole package.
