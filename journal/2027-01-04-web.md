# The web pages

## The problem

Teams expect a live leaderboard, and a clinician must be able to read a score. But a member's cores are for scoring, anyone
can open its pages, and a page is the word of one member, which is just what the rest of the design avoids relying on.
The target was a board of 5,000 scores in under a second. All figures are from a shared 32-core machine that was busy.

## Drawn by the member

The browser could have run the whole client as WebAssembly, and checked a state proof for every page. We did not build that:
the member would send that code too, so a liar would lose nothing, and every visitor would load megabytes first.
Pages are Go templates over the member's certified state, and say whose word they are. Proof is kept for receipts.

Browsers cannot use the API's port, whose certificate is the member's own key. The pages have their own, off by default.

## 5,000 scores

`make bench-board` plays 5,000 scores over 40 hospitals through the real rules, in memory, and times Chromium on loopback
until the page is loaded and painted. Each of five runs has a new browser, and a member that has not ranked the board yet.

| | first visitor | later pages |
| --- | --- | --- |
| all 5,000 rows in one table | 4.2 to 4.7 s, of which the member took 0.5 | |
| 50 rows a page | 0.31 to 0.34 s | 0.09 to 0.11 s |
| the same, with five subgroups | 1.0 to 1.6 s | 0.08 to 0.16 s |
| the same, leaving subgroups to the exports | 0.43 to 0.87 s | 0.07 to 0.17 s |

The browser's layout is the cost of a long table, so the member ranks all 5,000 and sends 50, with a search. We thought that
was the end of it, until subgroups came: a board worked out six sets of metrics for each score, and showed one.
Now the first export pays for those, 1.5 s. After that only new rows are read.

## Live, by asking again

A page fetches its own address every two seconds, and a script changes the nodes that differ. A stream of events would
need state for each visitor, and its own answer to rule 10. This way there is one path, an unchanged page costs a 304, and a
page that is not current says so in the same words as on a reload. Replacing the whole content loses the keyboard's focus
whenever a score arrives, so rows are matched by id.

## What visitors can cost

Each page needs a poll of the other members, and peers drop notes beyond a rate. Remembering the last poll for a moment would
break rule 10. So requests wait for the next poll, and those are at least 100 ms apart.

We flooded one member for 20 s from 64 connections at eight addresses, with a new URL for each request to defeat the cache:

| flood | cores used by the member (idle: 0.04 to 0.07) |
| --- | --- |
| pages and exports | 0.50 to 0.58; a profile after the first burst shows 0.40, of which 0.23 is making pages |
| with receipts and the checker too | 0.26 to 0.29, held back by the rate of sending |
| the smallest file, refused at once | 0.90 |
| the smallest file, refused after a second, under one rate for all addresses | 0.52 |

The cheapest request was the dearest, which we had not guessed: 10,000 answers a second, four in five of them refusals.

With all four members of a small consortium flooded, a score took a median of 942 ms, against 935 ms without (21 each, in
alternating runs). A first try, with the flooder on the consortium's own cores, gave 1,199 against 964.
We have not measured a flood during a full rush.

## The checker

| build, before proofs of inference | WebAssembly | with gzip |
| --- | --- | --- |
| plain | 10.4 MB | 2.48 MB |
| without symbols (chosen) | 10.1 MB | 2.42 MB |
| and without inlining | 10.4 MB | 2.15 MB |
| without symbols or training jobs | 9.6 MB | 2.32 MB |

None of these is small. A smaller one would have to be a second verifier, and we wanted the one. With proofs of inference it
is 2.7 MB, fetched only when the button is pressed. Over 12 members and 40 hospitals, a check takes 2.4 s, against 0.15 s for
the command line. A proved score takes 7.3 s, and 11.7 s with the model's file. Hence the worker.

A step that could not be checked, such as inference without the model, gets no tick, and the verdict names it.

## What the screenshots and tests changed

The first heat map jumped from pale to dark at 55%, to keep its text readable, and so made 54.6% and 59.3% look far apart.
It is now one even ramp that stops where dark text still reads. Shares in it were rounded down, like coverage, and so
disagreed with the sensitivity above them. On a phone, nothing showed that a table went on to the right.
An audit with axe-core found that heat map's contrast, and nothing else.

To see whether the tests can fail, we planted nine bugs: a stale page, two wrong cache keys, a shared old poll, no limit
on work, one ranking over all cohorts, no comparison with the receipt, a title set as HTML, and lost focus. Each was caught.
