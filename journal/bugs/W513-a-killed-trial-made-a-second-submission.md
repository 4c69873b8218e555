# W513: the same command was saved twice if one process of its trial was killed

**Status:** fixed in pass 4

**Found by:** an independent test of the clients and the readers of files, on real nodes.

## How it showed
The same `submit` was run again, and one process of its trial was killed, as for want of memory. In 9 of 9 runs it warned, and was saved as a new submission, which took quota.

## Cause
Any trouble in the trial was taken for a machine that cannot run models. The bins were then fitted to the integer model, and a submission's id covers its bins.

## Fix
The sandbox is started up to three times before the machine is taken to have none. After a run that failed, nothing is sent, unless the team gave its bins or risks, or `--force`.

The same test saw two more submissions of one file: from the Go package after the command line, which fit their bins to different risks, and from a team's new key. The first follows the rule, that a submission is
a model with its bins, and is unchanged. The team's guide now names it. The second is [S213](S213-a-new-key-paid-twice.md).

## Tests
`trial.TestAKilledProcessDoesNotPassForAMachineWithNoSandbox`, seen to fail without the fix. It does not reach the command's refusal. The first case was run again: 9 of 9 were the same submission.

## Cost
A machine on which the sandbox starts, and a model's run always fails, needs `--risks` or `--force`.

## What was tried and failed
The refusal alone left the first case as it was, since the killed process was the one that tests the sandbox.

## Attempts to break the fix
An independent attempt on real nodes killed one process of the trial in each of 59 runs: 47 were the same submission, and 12 sent nothing. Limits on memory and on open files refused no honest run.
Where its processes were killed again and again, 3 of 3 runs still warned and were saved as new submissions.

Now a machine that has a sandbox and a runtime is never taken to have none, though Python is still tried. Those three runs then sent nothing. A machine whose sandbox never starts, and whose Python cannot run the model, needs `--risks` or `--force`.

An independent attempt on that killed two, three or all of the trial's processes in 10 runs, and limited memory or open files in 4. Each was the same submission, or sent nothing.
