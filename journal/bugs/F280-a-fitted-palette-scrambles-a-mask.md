# F280: a colour mask with a fitted palette gets the wrong labels

**Status:** open. A colour mask that is saved with a fitted palette can get the wrong labels, and so a wrong Dice. Save masks as grey images or arrays of labels.

**Found by:** an independent attempt to break the fix of F90.

## How it showed
Masks in black, red and green were saved with Pillow's adaptive palette. A perfect model was published with a Dice of 0.405. Version 2 refuses those files, so the fix of U4 brought this.

## Cause
A mask's indices are taken as its labels, unless black or white is out of place.

## Fix
None has been tried. A column whose files give one index different colours could be refused, or every mask with a palette, as before.

## Tests
`test_masks_whose_palettes_give_one_index_other_colours_are_refused` is marked.
