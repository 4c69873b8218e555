# F271: the page of a score that was scored again answered 500

**Status:** fixed.

**Found by:** an independent attempt to break the fixes to pages.

## Cause
The fix of E7 read a field of the page inside a `with`, where the dot is a number. No test opened such a page. It was never released.

## Fix
The template names the page's own field.

## Tests
`web.TestAScoreThatIsScoredAgainKeepsItsPage`, which fails without the fix.
