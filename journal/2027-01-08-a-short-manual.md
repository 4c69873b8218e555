# A short manual, and one list of promises

The documents had grown to 112,000 words, since each fix added a clause where its author happened to be. A newcomer's guides alone were 13,000.

## One numbering

There were two lists. One had plain numbers, which Go code, tests and the benchmark's JSON cite. The other had ids that begin with B or D, which the outside check and this journal cite.

| option | why not, or why |
| --- | --- |
| Number afresh, by topic | It reads best, but changes `promises_broken` in the benchmark's output, and makes both kinds of citation in this journal wrong. |
| Keep the B and D ids | Several of them cover up to five of the plain numbers, so the checker's findings would have run together. |
| **Keep the plain numbers** | No Go changes. An id that said more was merged into its number, in the stricter wording, or got a number from 306 to 357. |

No two ids that the outside check judges got one number. Otherwise a doctored history could have been caught by the wrong check, and passed.
Where the plain list had excepted something from a requirement, as 7 and 11 did, the requirement's words stand, and the exception is in a table below them.

Earlier entries use the old ids. An id that drew on several numbers is given by the nearest.

B1 = 1, B2 = 2, B3 = 3, B4 = 4, B5 = 5, B6 = 6, B7 = 306, B8 = 7, B9 = 8, B10 = 9, B11 = 10, B12 = 11, B13 = 307, B14 = 308, B15 = 12, B16 = 27, B17 = 309, B18 = 26, B19 = 310, B20 = 311.

D1 = 15, D2 = 312, D3 = 20, D4 = 22, D5 = 313, D6 = 19, D7 = 14, D8 = 37, D9 = 110, D10 = 114, D11 = 82, D12 = 88, D13 = 85, D14 = 23, D15 = 61, D16 = 31, D17 = 32, D18 = 18, D19 = 16, D20 = 17, D21 = 314, D22 = 33, D23 = 64, D24 = 65, D25 = 48, D26 = 103, D27 = 123, D28 = 112, D29 = 49, D30 = 27, D31 = 13, D32 = 318, D33 = 28, D34 = 315, D35 = 319, D36 = 24, D37 = 91, D38 = 29, D39 = 30, D40 = 52, D41 = 81, D42 = 83, D43 = 86, D44 = 44, D45 = 100, D46 = 101, D47 = 320, D48 = 321, D49 = 46, D50 = 47, D51 = 38, D52 = 34, D53 = 141, D54 = 322, D55 = 35, D56 = 39, D57 = 323, D58 = 316, D59 = 45, D60 = 43, D61 = 66, D62 = 124, D63 = 324, D64 = 48, D65 = 69, D66 = 70, D67 = 325, D68 = 352, D69 = 60, D70 = 75, D71 = 326, D72 = 327, D73 = 78, D74 = 71, D75 = 122, D76 = 76, D77 = 328, D78 = 80, D79 = 317, D80 = 329, D81 = 190, D82 = 191, D83 = 192, D84 = 193, D85 = 353, D86 = 354, D87 = 330, D88 = 211, D89 = 331, D90 = 332, D91 = 333, D92 = 222, D93 = 221, D94 = 334, D95 = 223, D96 = 335, D97 = 220, D98 = 336, D99 = 260, D100 = 337, D101 = 338, D102 = 356, D103 = 339, D104 = 270, D105 = 357, D106 = 161, D107 = 261, D108 = 262, D109 = 95, D110 = 263, D111 = 160, D112 = 271, D113 = 340, D114 = 355, D115 = 341, D116 = 93, D117 = 83, D118 = 342, D119 = 76, D120 = 280, D121 = 281, D122 = 282, D123 = 283, D124 = 284, D125 = 285, D126 = 286, D127 = 287, D128 = 288, D129 = 289, D130 = 290, D131 = 291, D132 = 292, D133 = 293, D134 = 319, D135 = 95, D136 = 85, D137 = 87, D138 = 83, D139 = 111, D140 = 344, D141 = 345, D142 = 346, D143 = 347, D144 = 348, D145 = 302, D146 = 349, D147 = 304, D148 = 343, D160 = 350, D161 = 351.

## What was cut

Words are counted by `wc -w`, which takes each bar of a table for one.

| pages | before | after | where the rest went |
| --- | --- | --- | --- |
| README, tutorial, overview and guides | 16,500 | 8,700 | 3,600 in three reference pages |
| architecture | 10,100 | 3,400 | 2,700 in the rules in detail. The specification already had the rest |
| threat model | 7,500 | 3,300 | each shortfall stays, in fewer words |
| two lists of promises | 14,200 | 7,300 | 2,000 on the history checker's method, beside its code |
| models and metrics | 8,500 | 6,200 | |
| bounds | 4,400 | | the tables are beside the code, whole, since only a reviewer needs them |
| all of docs/ but the specification | 80,000 | 54,000 | |

The targets were lower still: 1,500 words for the promises, and 2,500 each for the architecture and the threat model. Those cannot be had with every promise and
every known shortfall kept. No command in a guide changed, so the test that types them is as it was.

## Short was not yet plain

Those guides saved words by leaving terms undefined and packing several facts into a sentence, so they were written out again, with subheadings, and grew by about an eighth.
The list of words became an alphabetical glossary, the index lists tasks, and the changelog separates features from upgrade steps. Measured tables moved to the journal entries that they belong to.

The guides were then tried as a new user would, on four members and five hospitals with noise and no overruling setting, through a recovery from two lost disks.
A test types the fenced blocks, and the faults were all outside them: the amendment's example lowered a limit and was refused,
a hospital's `challenge show` lacked its flags, a rehearsal did not say where the final's sets go, and the Python README lacked `compare`.
