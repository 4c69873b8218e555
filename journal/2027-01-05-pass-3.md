# Correctness, pass 3

This is the third of four passes, and the last in which a design may change. It took the 25 bugs that [pass 2](2027-01-05-pass-2.md) left open.
Each bug has a file in [bugs](bugs), and those that are open are the README's [known issues](../README.md#known-issues).

## Other runs

| run | commit | result |
| --- | --- | --- |
| `desk-private-faults.json`, on 30 cores | f77ffbc | passed: 382 of 382 scored, nothing wrong or lost, and drained 31 s after the last fault. A member took 928 MiB |

`make test` had grown to 31 minutes on an idle machine of 32 cores. Python's tests and the examples now run beside the end-to-end tests there. No test changed for that.
