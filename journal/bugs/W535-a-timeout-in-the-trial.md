# W535: a timeout in the trial had no reason, and was blamed on the machine

**Status:** fixed in pass 4

**Found by:** an independent test of the clients and the readers of files, on real nodes.

## How it showed
`submit --timeout 1s`, with a sample of 1.5 million records, said that the model "cannot be tried on this machine: sandbox: context deadline exceeded". Its JSON had no `reason`.
The same timeout has the reason `unreachable` if it passes a moment earlier or later.

## Cause
The trial's error was passed on as it was, though the command's own limit had caused it.

## Fix
A trial that is cut off says so, says that nothing was sent, and advises a longer `--timeout` or a smaller sample. If the timeout caused it, the reason is `unreachable`, and the reference says so.

## Tests
`teamcmd.TestATimeoutInTheTrialHasAReasonAndIsNotBlamedOnTheMachine`, seen to fail without the fix. The first case was run again, and had that reason.

## Cost
`unreachable` covers one more case. A script that sends the model again with too short a timeout gets it again.

## What was tried and failed
Nothing.

## Attempts to break the fix
An independent attempt on real nodes cut off the trial of a large sample with four timeouts, from 0.3 to 3 s. Each gave `unreachable` and the advice, and sent nothing. With 5 s the model was saved.
