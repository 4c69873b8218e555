# F440: a growth that was under way at the switch to rules 3 needed no `--expose`

**Status:** fixed

**Found by:** an independent reading of the fix of [P480](P480-an-outgrown-key.md).

## How it showed
Under rules 2, four members approved six more after their challenge had ended. The rules then switched to 3, and the ten took office. Three of them may lie, and three founders can decrypt the stored reports.
A growth waits for every newcomer, so that window can be days long.

## Cause
What a change exposes was checked only as it was approved.

## Fix
The switch checks a growth that is under way again, and overrules it if rules 3 would have refused it. The same command then gives the refusal, with the `--expose` to add.

A change that is ready goes on, as one that was finished under rules 2. Members sign it at once, and a signed handover cannot be taken back. A removal goes on too: its shares count from when they are dealt, and it lowers f.

## Cost
Operators approve such a growth again. Challenges that it had ended stay ended, as after any overruled change.

## Tests
`ledger.TestAGrowthThatIsUnderWayAtTheSwitchIsHeldToTheNewRules` switches at each step of a growth. Three of its five cases were seen to fail without the fix, and the other two must go on. No real members were run.
