# The scripts of the known bugs, run again

All 76 scripts that showed a bug at `3cb015e8` were run once on `8512d528`, eight at a time on 23 cores without AVX-512. None showed its bug. Seventy held, and six gave no verdict:

| id | why | what is known |
| --- | --- | --- |
| J3 | Its hand-written bins are now refused as another model's (F462). One value is 0.15 for a risk of 0.12. | It holds with `--force`. That refusal may be too strict. |
| M1 | Its hospital's run outlasts the stall time on this processor, also with no liar and nothing else on its cores. | Only its unit tests guard it here. |
| G1 | Its set-up fails since its own fix. | It was not adapted again. |
| T2 | Its sample is now refused at once, which it takes for a failed set-up. | The refusal came at 130 MiB in another run. |
| Z2, Z5 | The lying hospital can no longer prove its report, so they wait. | Adapted copies held at `dfc5943c`. |

The fixes' cost on `burst-default.json` is in [the figures](../docs/performance.md#one-machine). The medians are 8,128 scores an hour before and 7,937 after, which is within the spread of the three earlier runs.
The wait for a memo where patients can withdraw was not measured by itself.
