# U4: Python gave a model a palette's indices, and colours as views

**Status:** fixed

**Found by:** an independent test of the converter. A review of libraries found it too, as V4.

## How it showed
A palette picture that adds up to 1,560 reached a model as 24, and an RGB one as three views. One bit gave 1 for 255. Grey was refused for three channels.

## Cause
Python took NumPy's view of the file in whatever mode it had, and a bare array does not say that it is a picture.

## Fix
Python gives the colours, also of DICOM palettes. The converter marks pictures by their files' endings, and the program gives those the challenge's channels by the same rule as a PNG file. Copying the files instead would have carried their metadata into public samples, and left out DICOM.
A mask keeps its indices, which the program now takes too where the grey levels are not labels. No file that it read before gives other values.

## Cost
The converter refuses transparency, as the program does, and a mask whose palette could be read in two ways.

**Upgrade:** convert or embed again any images that had a palette, one bit or an alpha channel, or were colour files for an input of views.

## Tests
`test_pictures.py` holds three ways of reading to one set of files, and was seen to fail without the fix.
