# What the board and `status` say

## The problem
Tried in a browser as a new user would, the figures were right and the words around them were not. A team with no scores left, or a revoked key, was told that it had 17 or 20.
Its page showed a replaced score. A killed hospital stayed present for over four minutes, and a challenge that could give no score was open.
The page, the command and Python each worked the number out for themselves, from the day's quota alone.

## Decisions
**One allowance, from the checks that refuse a submission.** `View.Allowance` gives the number and its words. A test saves that many, and sees the next refused.

| how a command gets it | outcome |
| --- | --- |
| In every tally's status | Rejected. It needs the budget's account, which each submission changes, so every waiting team would be sent a new state proof each time |
| In the answer about a team | Rejected. That would carry every panel to which the team is invited |
| A query of its own, for one team and one challenge | Chosen. `submit` asks nothing more, since a submission that was just saved has passed the other checks |

`quota_left` keeps its meaning, the day's quota, except that a revoked key has none. The true number is `submissions_left`.

**Suspended is not a phase.** A phase never goes back, and a suspension ends when hospitals enrol. In JSON, `phase` stays `open`, and `suspended` says why.

**A member says which hospitals it hears.** The ledger learns of an absence only when a report is owed, and entries from idle hospitals would keep a quiet ledger making blocks.
Each hospital already keeps a stream to every member. Its idle pings stay 30 s apart, so a pause takes that long to show, and a death no time.

**Downloads have both ranks.** A file that followed the view would differ from the command's. `team_rank` follows the figures, whose number varies anyway, so the first and last columns keep their places.

**A short receipt must be asked for,** since a script reads only the exit status. The browser still checks one, and calls it partly checked.

**A description has paragraphs and lists, and no other markup.** A Markdown library would let an organiser put links on a member's pages.

## In version 4

A visit in a browser found no wrong figure, but eight places that misled. Two were decisions:

- **The result comes first, in a sentence**, with what a model that ignores the patient would get, or which of two models is better. Then come the curves, and then noise and proofs.
- **A page tells "not now" from "never".** It promises a second score only while the budget, with all that is reserved given back, could still pay for one.

Each has a test in `member/web`, most of them in a browser. With `TALLYBOARD_SHOTS` set to a folder, those save pictures of their pages.
