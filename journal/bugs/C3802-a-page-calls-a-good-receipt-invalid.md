# C3802: a score's page called a good receipt invalid, once the model's file was chosen

**Status:** fixed

**Found by:** `e2e.TestThePagesInABrowser`, in an independent test.

## How it showed
With the right model chosen, the page said "This receipt is not valid", at the step "inference".

## Cause
The page had come to fetch the receipt without its proofs of inference, even for a visitor who has the model.

## Fix
The page always fetches the whole receipt.

## Tests
`e2e.TestThePagesInABrowser`.
