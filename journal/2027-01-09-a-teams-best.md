# A team's best

## The problem
When a board's cohort changes, the ledger scores each team's best again. It chose that by figures over different patients. One restart gave a weak model 0.914 beside a strong one's 0.828, though over the same
hospitals it had 0.802, and the wrong team led ([G3](bugs/G3-the-wrong-best-is-scored-again.md)). Scores of version 1 had no merit at all ([F48](bugs/F48-a-new-score-becomes-the-best.md)).

## Options
| option | result |
| --- | --- |
| Correct the one best when a second score comes | Not built. The model that it displaced is forgotten by then, and with noise no second score need come |
| Score everything again | Not built. It takes as much budget again as the challenge has spent |
| Keep the best over each cohort, and let only one of them go to a narrower cohort | Built. In 1 of 63 mixed worlds a team had four such models, and the one that went was not its best |
| Keep the best over each cohort, and score again all that no wider score has beaten | Chosen |

We guessed that one narrower score for each team could stay, as two of our judges demanded. It cannot: choosing that one is the very comparison that is wrong. Both judges now allow one for each of the team's groups.

Until the close, the spare budget keeps one score for each team. That goes to the widest model that no rival has beaten, so no figure decides it. The others wait for more to be spare, as at the close.

## Scores from before
The rules have no floating point, so they cannot work an old merit out. Members state them after the switch, and the median of a quorum counts, as for a new score.
To start from version 2's best instead would have kept both bugs for every challenge that is running.

## A flaw in the first version
A model that was queued as its team's best was dropped from that queue if a wider score had made it a rival meanwhile. One of 40 fresh mixed worlds showed that, and its seed, 376152615201, is now always played.
