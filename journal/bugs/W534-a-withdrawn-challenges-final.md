# W534: a withdrawn challenge's board said that a final decides

**Status:** fixed in pass 4

**Found by:** an independent test of the clients and the readers of files, on real nodes.

## How it showed
After a withdrawal, `leaderboard` still said that the blind final decides the ranking, and its JSON had `"provisional": true`. There is no final then.
`final choose`, `final show` and the web pages also spoke of what the team sends to it.

## Cause
These went by the challenge's terms, which a withdrawal does not change.

## Fix
Each now goes by the challenge's phase too, and so does `challenge show`. A member makes its exported board again after a withdrawal.

## Tests
`web.TestNoPagePromisesAFinalScoreThatWillNotCome`, seen to fail without the fix, and `internal/cli/testdata/final.txtar`. The first case was run again, and the board was not provisional.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
An independent attempt on real nodes withdrew a challenge whose exported board had been fetched before. No command or page that was tried still promised a final, and another challenge's board stayed provisional.
