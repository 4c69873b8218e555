# W451: `challenge check` passed a file that members refuse

**Status:** fixed in pass 4

**Found by:** a hostile reading of the fix of W252.

## How it showed
Of the downloaded terms of a challenge with a time and exact counts, `challenge check` said that it "can be admitted as it is". `member admit` refused that file.

## Cause
The refusal that [W252](W252-only-some-times-are-of-visits.md) added for terms that were written out was only in `member admit`.

## Fix
`challenge check` refuses them too, with the same advice.

## Tests
The script `institutions` has two more lines, and was seen to fail without the fix.

## Cost
Such terms can be checked only once their file names the sample.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading found nothing: both commands now make the same call on the same terms. The script `institutions` was run again, and passed.
