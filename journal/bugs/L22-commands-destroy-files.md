# L22: `up`, `--out` and `--receipt` could destroy a trust file, and `up` did not start after a revocation

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
`up --dir .` beside a real trust file replaced its addresses. `receipt --trust mine.json --out mine.json` replaced the trust file, and
`--out` replaced a device by a plain file. After a team or a hospital was revoked, `up` never started on its folder again.

## Cause
Any trust file passed for a laid-out folder. The guard on outputs knew only `--model` as an input, and let special files pass. `up` took
every step of the set-up again at each start.

## Fix
A folder is laid out only if it has every founder's key. An output may be no file that any flag names, and no device or pipe. `up` notes
that its set-up has finished, and from then on only starts the nodes.

## Tests
`TestUpLeavesARealTrustFileAlone`, `TestOutReplacesNeitherTheTrustFileNorADevice` and `TestUpStartsAgainAfterARevocation`, each seen to fail without the fix.

Tests that changed: the two cases of the last are now subtests.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading, with no run, went through every `--out` and `--receipt`. Flags from profiles and variables are guarded too, and an organiser cannot choose the name of a downloaded sample.
