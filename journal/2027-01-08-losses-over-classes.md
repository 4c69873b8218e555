# Losses over classes

## The problem
A log loss took only two classes. With more, each class has its own bins and its own table, and a team could state a risk of 1 in them all, for a loss of 0.

## The choice
A record's risks are divided by their sum. That needs its bins for every class and its truth together, which no table has. So a hospital commits to the class as a hidden feature, as it does to a number's truth,
and public layers work the loss out after the team's. A head has at most 1,024 outcomes, so the integer is counted as two digits. The proof of inference did not change.

These options were judged by arithmetic, and not built.

| option | why not |
| --- | --- |
| The hospital totals each record's own loss, as for a mask | Nothing would be proved |
| Take each bin at its lower edge | In 8 bins the loss would mostly measure the bins, and nothing holds an integer model's heads to a sum of 1 |
| Add the sum of the risks less 1, in place of its logarithm | It is proper, and follows from the tables that exist. But it is not the figure that scikit-learn gives |
| A table of the sum of the risks, by true class | 400 cells for each class, and a record's loss would span tables, so that its bound would not be plain |
| One table with a column for each step | At most 1,023 steps, which at a clip of 10⁻¹⁵ are 0.034 each |

The digits take 207 ciphertexts at 10,000 steps, and 647 at 100,000. On 20,000 records of four classes with exact counts, both losses were within one step of scikit-learn's on the exported model.

## What is left
A target takes three tables more than it has classes, of a challenge's 32. So it can have 29 classes, or there can be five targets of three. Each still has one patient's weight: a loss that is divided by each patient's own total of weights is not offered.
