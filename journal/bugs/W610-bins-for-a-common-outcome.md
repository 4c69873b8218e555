# W610: with noise, the bins suited only a rare outcome

**Status:** fixed.

**Found by:** an independent check, which restored a test that had been deleted.

## How it showed
With noise, a risk's cuts always crowded to the top. Where nine tenths of the records were positive, ordinary models lost up to 0.017 of AUROC to 32 bins, and some far more than others, so ranks moved.

## Fix
From three tenths positive to seven, the cuts move gradually to the bottom. The share comes from the sample's labels, or else from its mean risk.
Over 60 models at prevalences of 0.9, 0.5 and 0.005, with no labels, the worst loss of AUROC fell from 0.0167 to 0.0015, and that of the Brier score from 0.0036 to 0.0003. That of average precision stayed at 0.045.

## Tests
`trial.TestAUROCAndBrierAreNearScikitLearnsInTheBinsForNoise` fails without the fix.
