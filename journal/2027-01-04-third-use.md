# Trying it as a new user would, after several targets, shared records and images

We started again from the README, and then ran three challenges of our own from the guides alone. The machine was very busy throughout.

## From nothing

`make demo` ran in a fresh clone, with empty caches, as the user `nobody`, on two cores, and with only the system's Python 3.11, Go and C compiler on the path.
It needed nothing else. It took 8 minutes, of which the tour was about one, and 2 GB of disk. The tutorial's commands all did what it says.

## Three challenges

The table was the study of right heart catheterisation in SurvSet: 1,200 public records, and 4,535 in six hospitals of 285 to 1,500. Of its 13 features, four are
text, and two are missing for over half of the patients. The first challenge had three labels, with noise for two teams of five scores each, and left half of its budget.
The second took that half, for the time to death of the same patients. The third was scikit-learn's digits, odd or even, as 1,197 PNG files in five hospitals, with exact counts.

| challenge | model | sent from | published, with its 95% interval | scikit-learn or scikit-survival |
| --- | --- | --- | --- | --- |
| three labels, mean AUROC | logistic regressions | Python | 0.760 (0.729 to 0.792) | 0.744 |
| | LightGBM, one for each label | a file | 0.744 (0.714 to 0.774) | 0.743 |
| time to death, C-index | Cox | Python | 0.713 (0.691 to 0.735) | 0.698 |
| | random survival forest | Python | 0.667 (0.645 to 0.688) | 0.680 |
| images, accuracy | logistic regression | both | 0.8847 | 0.8847 |
| images, AUROC | | both | 0.9565 | 0.9569 |

Every interval covered the reference. Inference was proved for all four models on the table.

An unknown category, an empty label, a negative time, an event of 2 and an age of 9,000 were each named by file, row and column, and nothing was enrolled.
So were an image of the wrong size, one of 12,000 × 12,000, one of 16 bits, one in colour and one that was missing. A model of the wrong shape took no quota.

## What we stumbled on

| what we met | what we did |
| --- | --- |
| A model that was fitted on the three labels in reverse order passed every check, with a mean AUROC of 0.63 on its own training records, against 0.79. It would have cost one of five scores. Outputs have no names, and scikit-learn keeps none for labels. | The trial stops a model if some labels form a cycle, each far better predicted by the next one's output. One label that another's output predicts better is not enough: that is only a weak output. |
| `challenge check` said that noise would add 0.11 to the C-index, too much to rank by. It had assumed events in 10% of patients, though its help says that it reads the sample, which had 67%. It read the sample only where the one target was a class. | It reads it for a time and for several labels too. With that, and six hospitals in place of the default 20, it forecasts 0.009. The guide now names `--hospitals`. |
| An unknown category in a team's own sample gave "the model itself fails on the sample ('Sepsis')". | The error has the row, the column and the categories. |
| A hospital whose second file lacked one patient was told that the two must match, but not that their sizes differ. | The error has both sizes. |
| The team's guide said to fit on the frame as it comes, and LightGBM refused its text columns. | The guide has the line that gives them their type. We did not make `sample()` do so, since CatBoost's gaps must be filled with a new word, which such a column refuses. |
| `tallyboard up` takes one challenge, and nothing said how to rehearse a second on the same records, or what a hospital's `[[challenge]]` table holds, or what the arrays in a sample of images are called. | The guides say. |

We left two things. The present `onnx` package writes IR version 14 by default, which admission refuses; the error says what to set. And in a rehearsal the
sample reaches the ledger after the hospitals have enrolled, so their logs say that they could not compare their records with it. `hospital check` can, afterwards.

## Tests that raced a clock

Two tests of a final set a close 15 times as far off as their set-up had taken, and failed if they did not beat it. A larger factor only makes that rarer, and every run slower.
Putting the close off by amendments would be the same race again, once for each amendment. So the close is now further off than the test can last, and when the test is ready it moves
every member's clock to six seconds before it. The ledger still has to close by itself, with nothing sent, and no sooner.

`make example` runs the real programs, whose clocks cannot be moved. If its challenge closes before the teams have entered, it says so and starts again with three times as long.

Tests that count quota waited for midnight UTC if that was under two minutes away. But most did so before `t.Parallel`, which can hold a test for many minutes, and others
did not wait at all. The wait is now part of laying out a consortium, and covers the longest that the test can take.

## What two busy cores found

The end-to-end tests took 21 minutes on two cores that other work shared, and two of them failed.

**A member answered from an old disk.** In a fault run every member lost power, and three seconds later one was put back to an old copy of its disk. It learns that its disk
is old from the votes that its peers recall, and they hold those only in memory. It had been wiped in between, and had probably cast none since: that run's logs were gone, but in a test of those steps the member skipped its rebuild. It answered a read before it had the
recent blobs, which breaks promise 25. The fault was the product's. A disk now also counts as old if it is over two blocks behind and no more than f peers recall any of its votes.
Rebuilding after every absence would be simpler, but would withhold the vote of each member that restarts. After a loss of power to all, a quorum is within those two blocks, and votes at once.
What remains is a copy that is at most two blocks old, put back after the peers have restarted: its few missing blobs are fetched in the background.

**A test raced a second score.** It wanted a hospital that had asked for two coins to be on record exactly once. But the ledger scores that submission again by itself, and the hospital,
still told to lie, had lied on the second tally too. The test now wants exactly one record for the first tally, and allows one other only for the second.
