# U3: no note could be embedded with tokenizers 1.0

**Status:** fixed

**Found by:** an independent test of the converter.

## How it showed
`AttributeError`, after the documented `pip install tokenizers`.

## Cause
Four calls went away in 1.0, and no test in the suite embedded a note.

## Fix
Each major version gets its own calls. Both are needed, since transformers requires 0.23.

## Cost
The tests install tokenizers.

## Tests
`test_a_note_is_cut_and_not_padded_with_the_tokenizers_that_pip_gives` was seen to fail without the fix, and passes with 1.0.1 and 0.23.3.
