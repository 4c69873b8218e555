# Subgroups, and the hospital that holds one alone

**Problem.** A model can be good overall and poor for women or for the old, so a score needs subgroups. But a cohort of 40
means nothing for a subgroup that one of them holds: its matrix is that hospital's result, in the clear.

**What to count.** Every combination of the columns (women over 70, and so on) would let anyone derive each subgroup, and
makes the smallest groups that the columns allow. We count each column's subgroups by themselves. With two sexes and three
age bands that is five parts in place of six, and none of them is an intersection.

**What to do about thin subgroups.**

| option | what goes wrong |
| --- | --- |
| hide a subgroup whose total is small | it must be opened to see that, and a large one can still be one hospital's |
| hospitals say which subgroups they hold, and each subgroup gets a cohort | tells of a hospital's patients (rule 7), and needs cells for each subgroup |
| a hospital that lacks a subgroup counts all its records as "other" | "other" is then exactly that hospital's result |
| add noise | scores are promised to be exact |
| every hospital proves that it has some records in every subgroup | a hospital that has not cannot enrol |

We chose the last. It takes one more ciphertext for each subgroup at enrolment: the subgroup's records less the minimum,
which the row proof already shows is not negative. Every sum over a subgroup then draws on the whole cohort, so rule 6 holds
for it as it stands. The price is real: a women's hospital cannot join a challenge with subgroups by sex. An organiser
can lower the minimum to 1, and cannot turn it off.

It does not bound a hospital's *share* of a subgroup, since the sizes are encrypted. The threat model says so.

**Cost.** Each subgroup adds a matrix and a histogram to each report: 132 ciphertexts with 64 bins, or 36 with 16.
Without subgroups, the statements are the same as before. Our first two versions counted both cases in one loop,
which took a third longer on 50,000 records with no subgroups, so that case kept its own.
