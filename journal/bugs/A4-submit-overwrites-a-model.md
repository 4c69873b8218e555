# A4: `submit` overwrote a team's own `.model` file

**Status:** fixed.

**Found by:** an independent test of the clients.

## How it showed
With `--receipt forest.receipt`, the integer model replaced a trained model in `forest.model`. A comparison likewise replaced one of its own inputs.
By reading, so could `--keep`, the default names of receipts, of trained models and of the checker's page, and `challenge download`, which replaced an organiser's own `challenge.toml`.

## Cause
The guard saw only the flags `--out` and `--receipt`. Each command wrote the names that it made up without looking.

## Fix
Those commands save through `App.Save`. A name that the user gave is replaced, unless it is an input, a key or another output. Any other name is taken only if it is free or holds the same thing; otherwise the file is `forest.2.model`, with a warning.
Two receipts are the same thing if the old one verifies as that of the same score, since their bytes differ with the ledger's height.

That alone broke a documented use, which an older test caught: a loop that gives every model one receipt's name, and then verifies with the `.model` beside it.
So if the named receipt exists, an integer model beside it that is no input is first copied to `NAME.earlier.model`.

To refuse would have been simpler, but most of these names are known only once the submission is saved. `challenge download` does refuse, before it writes anything, since its files name each other.

Two commands still replace files that anyone can make again: `keygen` a card that has no key beside it, which is what a crash leaves, and `member requests` its copy of a request, in a folder that is named for the request's fingerprint.

**Upgrade:** `challenge download` refuses to replace files that differ, as after an amendment, so remove the old folder first.

## Tests
`cli`'s script `own-files`, which fails without the fix.
