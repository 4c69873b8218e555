# E9: a title of spaces gave a row with no name and no link

**Status:** fixed

**Found by:** an independent test of the web pages.

Pages used a submission's number only for an empty title. They now do for any that has nothing to see, which also mends stored ones.

Test: `web.TestATitleThatShowsNothingGivesWayToTheNumber`.
