# First use

The guides' commands run in a test, but that test was written with knowledge of what to type. So they were tried as a new user would,
without the source: from a fresh clone, as an ordinary user on Debian. The trial followed the README and the four guides, then gave
the commands wrong files, wrong flags and hostile names. The demo, the example, `pip install`, the pages, the checker, and the
recovery of a member and a hospital from empty folders all worked the first time. So did the defences for names and titles.

| what happened | why no test saw it | now |
| --- | --- | --- |
| `receipt --out owls.key` replaced a private key, and exited with 0 | only `keygen` guarded keys | no `--out` or `--receipt` may name a key or the command's own input. One check, before any command runs |
| `verify /dev/zero` read without limit, and probably caused a long stall of our shared machine | we bounded what peers send, not what users name | receipts are read as a stream, and keys, cards and trust files up to a bound |
| the team's guide failed on `tallyboard up`, whose challenges published no sample | the guides' test has a challenge of its own | they publish one |
| `challenge open` opened a challenge with no hospitals, for good, and warned afterwards | every test enrolled first | it refuses, unless given `--early` |
| a wrong model or trust file got the same "Do not rely on it" as a forgery | tests looked at the step that failed | each failure has advice, the same in the terminal and the browser |
| pages for clinicians spoke of t members and K−1 hospitals | | they use words |
| the README listed six commands, none of which led to a score of one's own | | it leads to a checked score |

We thought of calling a wrong trust file or model a mistake of usage, and not a failed receipt. But a forger can change the
consortium that a receipt names, and so choose that gentler message. The receipt still fails, and only the advice differs.

We also thought of refusing to overwrite any file. Fetching a receipt again under the same name is ordinary, and the guide does it.
