# A Python package with no verifier of its own

A score is worth what its check is worth, and two verifiers would drift apart. So the package runs the `tallyboard` program and
reads its JSON. That left two problems: how a team gets the program, and whether a converted model is still the team's model.
Times are from a shared 32-core machine that was heavily loaded.

## Getting the program

| option | why not, or why |
| --- | --- |
| find it on the `PATH` | `pip install` would succeed and the first call fail, and the two could be of different versions. Kept as the fallback for an editable install |
| download it on first use | whoever serves that file chooses the verifier, and hospitals' networks are often closed |
| a shared library, through ctypes | the sandbox starts copies of the running program, which would be Python |
| **build it into the wheel** | `pip install ./python` runs `make build`: 50 s into an empty environment, with Go's cache warm. `make wheel` serves those who have no Go |

Only the last was built. The wheel is for one platform, and the program in it is 89 MB. The command that it installs has the
program's own name, so the search of the `PATH` passes over scripts, or an editable install would run itself for ever.

A leaderboard is read from the program's CSV, not its JSON. The columns are then defined once, and so is the guard against
spreadsheet formulas, which would otherwise be lost at `to_csv`. Our first reading turned the title "NaN" into a missing value.

## Converters are wrong more often than we thought

We expected skl2onnx and onnxmltools to be exact but for a last bit. The table has the records, of 7,105 from the SUPPORT study,
on which ONNX Runtime gave another class than the library, and in brackets those whose risk was out by over 0.0001.

| model, fitted on 2,000 records | as converted | now |
| --- | --- | --- |
| random forest of 20 full trees | 613 (0) | 0 (0) |
| random forest of 100 | 0 (0) | 0 (0) |
| histogram boosting, fitted on 32-bit numbers | 1 (1) | 0 (0) |
| LightGBM, likewise | 0 (7) | 0 (0) |
| both of those, fitted on 64-bit numbers | 0 (0) | 0 (0) |
| a scaler and then a forest | 20 (815) | 20 (815) |

- **Tied votes.** Ten votes of 1/20 add up to more than one half in 32 bits, and scikit-learn gives a tie to class 0. Votes are now
  rounded down to multiples of 2⁻²⁴, whose sums are exact. We first saw this with 100 trees, and wrote the test so. That test passed
  with the fix taken out: our experiment had run on many threads, and on one, fifty votes of 1/100 fall short. It now has 20 trees.
- **Thresholds.** Measurements are rounded, so many lie exactly midway between two others, where a tree puts its threshold. The plan
  was to round every threshold down, which is exact for 32-bit records. But most people fit on 64-bit decimals, and a record of 1.1
  would then go the other way from the same record in training. So a threshold that is such a decimal is compared as one.
- **A scaler before trees** moves those midway records by a last bit, either way. We did not fix that. Trees need no scaler.
- **XGBoost's random forest with three classes** converted without complaint, and was wrong on 2,372 of 7,872 records.

The last cannot be the only one of its kind, so `submit` trusts no conversion. It labels sample records with the library's own
predictions, and has `model check` score the converted file on them, in the hospitals' sandbox. Whatever is off the diagonal is a
disagreement. That needs no second runtime in Python. It compares classes, so an error that moves only risks would pass.

The converters also name each graph at random. The same model would have had another hash each time, and a notebook cell that was run
twice would have taken two submissions.

## Names, and a proof that went missing

A library sorts its classes, so "died" comes before "survived", and a challenge may have them the other way round. We added an ArgMax
and a look-up to the graph, which keeps the library's way of breaking ties. Every count was right. Then the example's assertion that it
shows both proved and unproved scores failed: no integer model can follow that look-up, so all four models had quietly been scored
without a proof. Now only the scores are reordered, and the label is added just for models that count votes, where ties are common.

## Older libraries

With pandas 2.2, NumPy 2.0, scikit-learn 1.6, onnx 1.17, XGBoost 2.1 and LightGBM 4.6, 35 of the 37 tests passed. The other two are
histogram boosting, for which skl2onnx hands protobuf a boolean in place of an integer. The user gets a `ConversionError`.

## PyTorch

It takes gigabytes, so `make test` scores a network that is written by hand with the same operators. `make test-pytorch` trains a real one
on the digits, exports it with both exporters, and fails if they use an operator that the hand-written one lacks. Admission refused
neither file, and both matrices equalled PyTorch's.
