# F280: a colour mask with a fitted palette gets the wrong labels

**Status:** fixed

**Found by:** an independent attempt to break the fix of F90.

## How it showed
Masks in black, red and green were saved with Pillow's adaptive palette. A perfect model was published with a Dice of 0.405. Version 2 refuses those files, so the fix of U4 brought this.

## Cause
A mask's indices are taken as its labels, unless black or white is out of place.

## Fix
A node and the converter judge a column's files together. No index may have two colours. Agreement is not enough, since fitting gives the same wrong order to like pictures: some palette must also have a colour that its file does not use, which fitting never leaves.
Black and one colour are read only for a target of two labels. The converter does not know the labels, so it marks such files by their names, and the node decides.

## Cost
A chosen palette with no spare colour in any file is byte for byte a fitted one, and is refused. Pictures that were all cut from one fitted picture are likewise the same as chosen ones, and are read.

**Upgrade:** convert masks again that are PNG files with a palette. If they are refused, save their labels as grey levels or arrays.

## Tests
`test_indices_are_labels_only_if_no_palette_can_have_been_fitted` holds both readers to eleven columns, and was seen to fail without the fix.
