# W162: a dict of models was refused if the challenge's labels were long

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of W107.

## How it showed
In an attack on [W107](W107-swapped-outputs.md), a challenge had 18 labels of 60 letters each. A dict with a model for each was refused, for a malformed name that the team had never given.

## Cause
That fix names the file's output after all of the labels, and admission allows a name 1,024 bytes.

## Fix
The output keeps its plain name if the labels do not fit. Python states the order of a dict in any case. A team that sends such a file by itself states it too.

## Tests
`test_a_dict_is_taken_though_its_labels_are_too_long_to_name_an_output` was seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading only. The name's length is counted in bytes, and a dict's order is stated whether or not its output is named.
