# Ask or refuse, in the trial and the converter

## The problem
Two pieces of code guessed at what they were never told. The trial searched for a better order of classes, outputs and masks, and for whether given risks were the model's. The converter guessed which labels of a table were channels, and whether a palette had been fitted.
A review counted 67 bug files from such guesses, over half of them found through the fix of another. Each threshold traded a wrong score for a wrong refusal.
Two faults were beyond any guess: a hospital whose tables all had `bp, hr` for the challenge's `hr, bp` passed every check, and a model with NaN on 702 of 2,000 records was sent with a warning, and scored 0.62 for 0.81.

## The trial
One statistical check remains: no output is clearly worse than chance.

| option | why not |
| --- | --- |
| Four standard errors, as before | With one event and 99% of the risks tied, the statistic is ten errors low once in a hundred samples. No rate could be stated. |
| A Chernoff bound | It holds, but lacks the correction for drawing without replacement. By calculation, it needs over twice the records for even classes. |
| **A permutation test** | Chosen. Its rate is exact for any ties. A sound model passes at the first deal, and a refusal took 0.7 s on 10,000 records. |

Of 200,000 unrelated outputs on 200 records with a tenth of events, 28 were stopped, where 20 are expected (a standard deviation of 4.5). These are the stops in 20 samples of made-up graded classes:

| mistake | 50 records | 200 | 1,000 |
| --- | --- | --- | --- |
| two classes reversed | 15 | 20 | 20 |
| the same, with 5% of events | 3 | 18 | 20 |
| three, reversed | 20 | 20 | 20 |
| three, rotated | 19 | 20 | 20 |
| the same, with no bins | 1 | 20 | 20 |
| the second and fourth of five swapped | 0 | 16 | 20 |
| the upper two of three swapped | 0 | 0 | 0 |

The last row is the price: the old search found that from 300 records.

The test is for each class, and not for a target's mean, since a perfect model with two of three classes swapped has a mean AUROC of just 0.5. I had guessed that no sound model would then be stopped. Of 144 with extreme weights, such as 4 or 5 to the power of the grade, 5 were:
their risk of one middle class does rank it worse than chance, as their score would show. None of 48 with balanced weights is, by its risks or by its labels.

**Force.** Names for each check (`--force=chance`) were considered, and would be a second mechanism beside the flag that programs already use. Instead a refusal lists every reason, so adding the flag overrules only what its user has read.
Given risks always need the flag, so nobody would read that refusal. Beside them it therefore overrules no mistake. Go programs had no other way to fit bins without a public sample, so `Entry.Sample` is new.

**The trial through Python stays.** Without it, no unproved model could be sent from macOS or Windows but by force. It no longer reads exit statuses or errors' texts: the script says that it has begun and whether it has `onnxruntime`, and any later end stops the model.
It measures whether denormal numbers are flushed, and says so if they are not. Neither was run on Windows or on Apple silicon; the tests imitate both. The integer model that stood in for an unproved file is gone.

## The converter
| option | what it gains by itself |
| --- | --- |
| The operator states the channels | Every guess goes, and a hospital's patients agree with each other. A whole hospital can still be wrong. |
| The terms name them, and the converter picks by those | Tables come out right. But nothing shows that a folder was made so. |
| **Also, each row of a set says which it has** | Chosen. The one reader refuses any set or sample that does not, however it was made. Only new challenges have names, so no enrolled set lacks the column. |

An array beside named channels needs the operator's statement too. Otherwise the converter would vouch for an order that it never saw.

For palettes, a column that says `indices` or `grey` would need the same rule in Go and Python. So a node only refuses them, and the converter alone takes the statement.
An enrolled set is read again in the old way if that gives its commitment. That needs none of the old guesses, since they only ever refused.
