# W3: a hospital's own 0 and 1 were taken for the challenge's classes

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
With the classes benign and malignant, one of five hospitals exported scikit-learn's column, in which 0 is malignant. Every score was wrong: 0.804 for a true AUROC of 0.994.

## Cause
A cell could hold a class's or a subgroup's index in place of its name. Nothing says that a hospital numbers them as the organiser lists them.

## Fix
Only names are read, in every format, in hospitals' files and in samples alike. An organiser who wants numbers names the classes "0" and "1". There is no
setting to allow indices. Python writes back by name the classes and categories that pandas has read as numbers or truth values.

## Tests
`records.AHospitalsOwnCodesAreNotTakenForClassesOrSubgroups`, which was seen to fail without the fix.

**Tests that changed.** Each of these wrote an index where it now writes the name, and asserts what it did: `records.FormatsAgree`, `BadRowIsNamed`, `Subgroups`,
`EachTargetHasItsOwnTruth` and `EveryFormOfTheSameImagesGivesOneSet`; the folders of `e2e/images_test.go`; `sklearntest/export.py`; and the files and samples of the Python tests
(`named` and `Consortium.sample`). `imageSchema` in `npz_test.go` names its classes "0" and "1", which its files hold.

## Cost
Files that held numbers for named classes must be exported again.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading followed labels, subgroups, categories and events through the reader, and found no index that is taken for a name. Classes named "1" to "3" were
scored rightly for models that knew them as 0 to 2, and as 1 to 3. The same fault on the team's side was still there: see W2.
