# Trying it as a new user would, after noise and sampled proofs

Bins, noise, sampled proofs, second scores and four programs all arrived in one day. So we followed the README and the guides again from a fresh build:
`up`, the README's commands, the demonstration on four cores, and then a challenge of our own. That was the Olmsted County study of serum free light
chains, from SurvSet: 1,500 public records, 6,374 in six hospitals, and six models from Python, once with exact counts and once with noise. The machine was very busy.

Every command worked at the first try. What was wrong was what they showed and said.

| model | AUROC, exact | with noise, for 4 teams with 10 scores each (σ 9.8) |
| --- | --- | --- |
| logistic regression | 0.834 | 0.851 |
| small network | 0.835 | 0.838 |
| random forest | 0.826 | 0.817 |
| naive Bayes | 0.814 | 0.830 |
| histogram boosting | 0.801 | 0.790 |
| LightGBM | 0.799 | 0.809 |

Each noisy interval covered the exact figure, and `challenge check` had forecast an error of 0.012, for 20 hospitals. But noise changed the winner, as its warning
said it might. With the template's 300 teams and 600 scores, the forecast on these records is that noise swamps AUROC altogether. The organiser's guide now says which sizes suit which budgets.

| what we met | what we did |
| --- | --- |
| With noise, one decision curve shot off the top of its chart near a risk of 100%: the false alarms had gone below 0, and the odds multiplied them. JSON had the same points. | False alarms count as at least 0, and the curve stops where their noise could move it by a fifth of its height. The first alone would have left plunges that are just as false. |
| Run with the template's noise all the same, a page said that 1,000 of 1,000 patients died, where 277 did, and gave an accuracy of 0.97. | That sentence is left out where noise is over a tenth of a class, and such a score warns that it says little. Its wide intervals had been the only sign. |
| A team with 9 scores left in the challenge was told "19 more today". | `submit` and `status` also give what the privacy budget leaves. We kept the day's quota beside it, since that one is shared by all challenges and resets. |
| "What would lower it" listed three changes that left the error at 0.0116, since no score may take over a sixteenth of the budget. On a small set it listed five that were still swamped. | Only changes that lower it are listed. |
| On a phone, the longer labels of proofs pushed the board's scores against its edge, and broke "regression" in two. | Labels in tables wrap. |
| With the template's classes, a score's page said that patients "have the outcome yes". | It names the label too. |
| The board said that noise means no score gives a patient away. At ε = 8 that is too strong. | It says that noise limits what they show. |
| Help and guides said that nothing in a challenge can change, that inference is always proved exactly, and that deep networks and images cannot be proved. | Corrected. |
| The guide named `up --challenge-file`, and not the folder of records that it needs. | It gives the whole command. |
| The mechanical rename had put a space into a file's name in a `curl` command. | Corrected. |
| The test that the benchmark's evaluator shares no code with hospitals still named packages by their old paths, so three of its four checks could not fail. | It uses the new paths, and fails if one moves again. |

We had expected the new features to break each other. Only noise and the score's page did, and it took pictures to see that. But each had left behind sentences that were true that morning, and no test reads those.
