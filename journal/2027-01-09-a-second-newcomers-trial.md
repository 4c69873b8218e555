# The rewritten manual, tried where features meet

The question was whether a new user who follows the documents gets a wrong figure, loses a result or leaks one. None did. The trial ran commit `32550e7a` on four cores, with made-up records and scikit-learn as the reference.
One consortium was set up by hand with codes and default settings, but for `allow_exact_counts`. Its six hospitals saved their files in six ways, among them decimal commas and UTF-16. Two more were made by version 1.

| promise | what came back |
| --- | --- |
| The tutorial works as written | It did. |
| Exact figures are scikit-learn's, on the exported model | 17 figures with a weighted log loss and a threshold agreed to 10⁻⁶, for five models, overall and in five subgroups. So did three ordered classes, and the C-index with scikit-survival. A summed Brier loss was 10⁻⁵ high, as it is rounded up. MAE and RMSE were within 0.2%. R² was up to 0.007 low, inside its enclosure. |
| A pair gives both models' differences | Accuracy and sensitivity were exact with exact counts. With noise and withdrawals, the differences that were checked were inside their intervals. |
| A withdrawn patient is in no later score | With the worst predicted hundredth withdrawn, the intervals held the figures of those who remained: in studies on a label and a number, a final, and a later challenge on the same records. A hospital that lost its data folder still left them out. One that lost its list too sent nothing until that was restored. |
| A change of members loses nothing | Four grew to seven, and shrank to six with a study's score pending. That score, a final and the audit followed, and old receipts verified. |
| An upgrade keeps every score | By hand, three receipts of version 1 gave the same figures, and two pending submissions were scored. `up` upgraded its own folder. |
| A large model arrives whole | Files of 16 and 12 MB that compress well gave ONNX Runtime's confusion matrices: one after attempts that were killed, and one with a member and a hospital paused, and again when rescored. |
| Files are read rightly or refused | Of 62 variants of a table, 32 were refused and the rest read. Five printed otherwise, in spelling, order or columns that the challenge does not use. |

## Sentences that were wrong

- Scores show roughly how many patients have withdrawn in all ([X1240](bugs/X1240-withdrawals-show-in-the-total.md)).
- A set with a withdrawn patient can be enrolled, in a challenge on the same records that allows withdrawals. The patient is left out there too.
- Submissions that are pending at an upgrade are scored before `member rules 2`, and not only after it.
- A pair gives no MAE in a challenge from version 1.
- A final need not have less noise: after a board of 16 scores, both had a σ of 24.
- The 2% is for MAE and RMSE. A subgroup's R² was 2.5% low.

## Left as they are

- `challenge check` speaks of sensitivity and AUROC when it explains withdrawals, even for a number.
- `member admit` forecasts the noise on 100,000 records, and says so, even if the file expects 3,600.
- Python's `leaderboard()` keeps the CSV's apostrophe before a title that begins with `=`.
- A later challenge on the same records that allows no withdrawals is rightly refused by a hospital that has had one, but the refusal does not say that this is why.

Images, masks, training, workers, shortlists and recovery were not tried.
