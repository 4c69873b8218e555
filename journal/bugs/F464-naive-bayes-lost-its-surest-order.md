# F464: naive Bayes lost the order of its surest risks

**Status:** fixed

**Found by:** an independent test of conversions.

## How it showed
GaussianNB on the breast cancer data was refused. Version 2 published an AUROC of 0.984 for 0.992.

## Cause
Its log odds run into the hundreds. In 32 bits all above 17 are a risk of 1 and all below -87 are 0, where the library's 64 bits rank from -745 to 37. The check of a conversion rightly saw the ties.

## Fix
The conversion of any naive Bayes that is a model's last step takes each class's log odds anew, and presses the two ends into what 32 bits can hold. No risk moves by 0.000002.

## Cost
The file has other bytes than before, so it is another submission. The top end has under 30 levels. With two classes and a log loss, which reads how far a risk is from 1, the file is left as it was, and so is naive Bayes within a vote: those can still be refused.

## Tests
`test_naive_bayes_keeps_the_order_of_risks_that_32_bits_would_tie` was seen to fail without the fix, for either class as the positive one, with proofs on and off.
