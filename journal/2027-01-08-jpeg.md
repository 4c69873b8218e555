# JPEG files give Pillow's pixels

## The problem

Teams train on what Pillow reads. Hospitals decoded with Go's `image/jpeg`. On two photographs at the usual 4:2:0, 50% to 61% of the values differed,
by up to 33 of 255. For a ResNet-18 on 3,000 patches of stained tissue that changed 40 classes, and a sensitivity from 0.788 to 0.770.
Both decoders keep the standard, which leaves open how colour is enlarged and how the transform rounds.

## Options

| option | greatest difference | why not |
| --- | --- | --- |
| Go's decoder | 33 | the fault |
| the same, and interpolate its colour planes | not built; at least the 3 measured at 4:4:4, where nothing is enlarged | it does not give out coefficients, so its transform stays. It also cannot read progressive files with restart markers ([W536](bugs/W536-a-sound-jpeg-was-called-damaged.md)) |
| libjpeg-turbo through cgo | not built; 0 by definition | the team's program also builds without cgo, and hospitals would need one more library |
| the module `gen2brain/jpegn` | not measured | our module registry refused it, and we left it at that |
| **a decoder of our own, with libjpeg-turbo's roundings** | **0** | 600 lines to keep |

We prefer libraries, but here the last bit is the requirement, and the format has not changed since 1992. Our own decoder also cannot
change with a release of Go, which matters because a set of small images commits to its pixels.

## What was checked

`internal/eval/jpeg/testdata/images.py` writes 68 kinds of JPEG for each image, with Pillow 13.1 and `cjpeg`: ten subsamplings, progressive or not, restart markers,
grey, RGB, CMYK, YCCK, and qualities from 3 to 100. On six made-up images from 1 × 1 to 41 × 35, and on three photographs, all 612 files gave Pillow's bytes.
So did 22 kinds of PNG through Go's decoder, which stays. Fuzzing ran 3.5 million inputs with no fault.

Three of libjpeg-turbo's choices are easy to miss. Only ratios of 2 are interpolated. Colour that is at most two samples wide is repeated. Neighbouring
pixels round in opposite ways. A fourth we do not follow: it guesses the low coefficients of a progressive file that lacks its last scans. We refuse such a file.

## Sets that version 1 enrolled

Large images are committed to by their files, so they get the right pixels with no new enrolment. Small ones are committed to by their values, and
`Schema.Version1` reads those with Go's decoder.
