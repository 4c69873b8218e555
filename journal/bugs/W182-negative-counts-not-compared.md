# W182: a score's page did not compare negative counts with the receipt

**Status:** fixed in pass 2

**Found by:** a hostile reading.

## How it showed
A hostile reading found it. web.md says that "Check the receipt" compares the receipt's counts with those that the page was made from, and so catches a member whose data is wrong. With noise, figures follow from
counts that can be negative. A page that was made from −90, where the receipt has −1, gave the verifier the same to compare.

## Cause
The page handed on only the counts that it shows, in which a negative one is 0.

## Fix
It hands on the signed counts too: the score's, each table's and each subgroup's.

## Tests
`web.TestTheVerifierIsGivenTheCountsBehindANoisyPage`, seen to fail without the fix. In Chromium, a true page with noise passed, and one with another negative count got "The receipt is for another score".

## Cost
The page of a score with noise holds its counts twice.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading compared what the page hands on with the receipt's JSON, field by field. The σ and the number of records beside the signed counts are not handed on, but follow from two fields that are. It found nothing.
