# X2: small things that were noted in passing

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed, the cause and the fix
| what | where it is recorded |
| --- | --- |
| a data race in the reports of a tally, and no `recover` in `chaseOffer` | [R11](R11-a-race-and-a-panic.md) |
| `wait(patience=0)` raised on a published score | [W40](W40-no-patience.md) |
| a Parquet duration was read as ticks | [W41](W41-parquet-durations.md) |
| some admitted graphs with Clip never loaded | [P12](P12-clip-never-loads.md) |
| intervals of MCC and F1 covered only 82% | [W1](W1-figures-made-of-noise.md) |
| a killed `keygen` left a key with no card, and could not be run again | here: the card is now written first, so a crash leaves at most a card, which the next run replaces |
| a party that had seen only a fork stayed refused, where the guide said that refusals end by themselves | here: the refusal is right, since what that party saw is gone. The guide was wrong, and now says what to do |

## Tests
`identity.TestAKeyWhoseCardWasNotWrittenCanBeMadeAgain`, which failed before the fix. The others are in their own files.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
Four runs of `keygen` at once left a key with another's card: [X41](X41-two-keygens-at-once.md). The attempts on the other fixes are in their own files.
