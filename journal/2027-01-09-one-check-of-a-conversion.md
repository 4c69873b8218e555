# One check of a conversion

## The problem
Python compared a library's risks with the ONNX file's, and the program compared the file with the integer model. Margins were compared by neither, and lost order got only a warning.
AUROCs of 0.505 for 0.712, 0.855 for 0.772 and 0.500 for 0.788 were published (A2, A5, A6 and W461 in [bugs](bugs)).

## The choice
One call of the program gives the file's answers, the scored form's, and each record's place among the values that the bins will cut. `_comparison.py` refuses unless:

| what | limit |
| --- | --- |
| every scored output has a counterpart from the library | none may be missing |
| the file has the library's values | as before, on all but 0.5% of the records |
| the scored form has them | ten times that slack, on all but 2% |
| the scored form has the library's order | the root mean square of each record's move is at most 1.5% of the records |

## Options for the order
- **The AUROC on the sample.** A model that knows its sample by heart shows no gap there, as in W461.
- **The share of pairs that are newly tied.** A limit of 0.5% once refused 2 sound votes of forests in 120, whose many small ties cost 0.0003.
- **The root mean square of the moves.** It bounds the change in AUROC, and weighs a few records that cross a large heap above many that cross a neighbour. W461's model has 6.4%. The limit is an estimate between those two kinds, and was then held against the tests' models and `make test-estimators`.

Two things are left aside. Risks within a millionth of 0 or 1 may be tied, if a labelled sample shows that to be worth under 0.002, and they are at most half of the records ([F610](bugs/F610-right-models-refused-on-shuffled-records.md) says of which). And where the library's own risk has rounded to 0 or 1, an integer model may rank by the margin.

## Wrong guesses
- That the integer scores are what is ranked. Bins rejoin equal sums of votes that rounding has parted, and without that a sound vote seemed to move by 5.1%. The check now takes the keys to which bins are fitted.
- That margins of three classes could be converted. Risks that add up to 1 cannot each follow one margin.
