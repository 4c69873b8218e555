# F322: `allow_outgrown_key = false` waits for a restart

**Status:** fixed

**Found by:** an independent test of a hospital's settings.

## How it showed
Four members grew to ten. A hospital with that line went on reporting under a key that three of them could use.

## Cause
Only a survey checks the key, and none followed a change of members.

## Fix
A seat remembers the roster of its survey. With that line, the gate refuses one from before the latest roster, which brings a new survey.

## Cost
Such a hospital begins its reports under way again at each change of members.

## Tests
`enrolment.TestARefusalOfAnOutgrownKeyIsCheckedAgainAtAChangeOfMembers`.
