# F741: the converter took WFDB records whose leads differ between patients

**Status:** fixed

**Found by:** an independent test of the clients.

## How it showed
With half the patients' leads in another order, 0.730 was published for 0.974. Other leads gave 0.731, and µV beside mV gave 0.782.

## Cause
Only a record's values were kept, and the check of channels saw only its path.

## Fix
A scan keeps its header's names and units, and the check runs after the files are read. Each place has one name and one unit, in any case. A signal with no name is held only to its unit.
Records in a stack are compared with those at the same place in other stacks. If the stacks differ in length, one that shares a signal with its first is held to that one too.
No other format that the converter reads names its channels. DICOM waveforms and arrays with named fields are refused, and colours are always read as RGB.

## Cost
One lead under two names, such as MLII and II, is refused even in records of one signal, as is one unit in two spellings. The error says to mend the headers or give arrays.
Tables whose channels differ are now refused only after every file has been read. Sampling rates are not compared.

## Tests
`test_a_series_keeps_its_channels_in_order` holds right and wrong records, and was seen to fail without the fix.
