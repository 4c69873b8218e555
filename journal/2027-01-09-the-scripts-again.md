# The scripts of the known bugs, run again

All 76 scripts that showed a bug at `3cb015e8` were run once on `8512d528`, eight at a time on 23 cores without AVX-512. None showed its bug. Seventy held, and six gave no verdict:

| id | why | how it was adapted |
| --- | --- | --- |
| J3 | Its hand-written bins are now refused as another model's (F462). | The bins have each model's own risks, to two decimals. |
| M1 | Its hospital's run outlasted the stall time on this processor. | A trial run sets the model's depth. |
| G1 | It waited for the later final, which now waits for the first. | It goes on after 30 s, and both finals must be scored. |
| T2 | It took the refusal of its sample for a failed set-up. | A refusal must name the row, and take little memory. It took 130 MiB. |
| Z2, Z5 | The lying hospital can no longer prove its report, so they waited. | The liar sends its false proof, and goes on record. Z2 then tries the greatest errors that the truths allow, which moved RMSE by a third of its bound. |

Each of the six, as adapted, shows its bug at `3cb015e8` and holds at `c9b519c9`.

J3's refusal was right by its rule. The bins gave 0.15 to two thirds of the records, whose risk was 0.12. That is a mean shift of just over the 0.02 that is allowed, and the calibration error would have been off by as much.
With their own values, all 40 models were accepted without `--force`.

At `110d7a64`, the medians of `burst-default.json` were 8,128 scores an hour before and 7,937 after, which is within the spread of the three earlier runs.
The wait for a memo where patients can withdraw was not measured by itself.
