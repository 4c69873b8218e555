# K22: a training job that was sent again under a new key ran twice

**Status:** fixed

**Found by:** a reading of the journal's leads, and then a test on real nodes.

## How it showed
A team was moved to a new key and ran the same file again. A second job spent every hospital's budget again.

## Cause
A job's id covers the key, and unlike a submission it was not looked for under former ones.

## Fix
The client looks under the team's former keys, and returns that job. Rules 3 refuse it too.

## Cost
One more read for each job, and one for each former key.

## Tests
`client.TestAJobUnderANewKeyIsTheSameJob`.
