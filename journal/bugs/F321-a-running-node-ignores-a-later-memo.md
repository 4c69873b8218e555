# F321: a node that resumes from a snapshot ignores a later memo

**Status:** fixed

**Found by:** an independent test of a hospital's restores.

## How it showed
A paused node was resumed after a copy had taken a withdrawal and been deleted. Three scores of three counted the patient.

## Cause
Only a survey gave the gate a memo, and a settled node makes none.

## Fix
The gate reads the memo that came with the hospital's duties whenever it reads the settings, so before every report. One function opens and heeds each memo.

## Cost
One small decryption at each check of consent.

## Tests
`enrolment.TestARunningNodeHeedsALaterMemo`.
