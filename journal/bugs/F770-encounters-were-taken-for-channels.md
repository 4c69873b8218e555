# F770: the converter refused tables that are indexed by encounter and hour

**Status:** fixed

**Found by:** an independent test of the fix of [F743](F743-channels-beside-a-patients-own-times.md).

## How it showed
Tables with the same columns, indexed by an encounter's id as text and the hour, were refused once a patient had two encounters. So were stacked tables indexed by a stay's id and the time. Version 2 took both.

## Cause
F743's fix took the text in any grid for the names of channels.

## Fix
Grids are held to their places only if two patients share a name. Beside a level of shared names, a patient's own ids are left out.
To compare whole labels was tried first, and let swapped channels pass beside a stay's id.
F743's cost lists the right input that is still refused.

## Cost
Stacked series are taken again if no two patients have any channel in common ([F750](F750-channels-that-look-like-events-or-times.md)).

## Tests
`test_a_series_keeps_its_channels_in_order` was seen to fail without the fix, in its three new cases of right input.
