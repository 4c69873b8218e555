# Long boards

## The problem
Each new row ranked a whole board again, and calls that overlapped each worked out the same new rows: 18% of the clients' CPU at the rush's peak.
A new reader of 50,000 scores needed 10 s and 500 MB.

## Following a board
One call works the new rows out, and the others take its result. `Board.With` merges them into their groups, and ranks afresh only for a new cohort, a second score or a new first group.
`BenchmarkALongBoard` has 50,000 scores with noise: ranking took 188 ms, and one more row 24 ms, on a busy machine. That is still linear, and the ties are sorted again.
Every score has its rank and ties as fields, and one new row can change them all.

## A new reader
| option | | |
| --- | --- | --- |
| keep the order in the ledger's state | one member could prove a page | the rules have no floating point, and pooled baselines and ties change with each row |
| send a short summary of each row | still grows with the board, and the summaries need proof | |
| [a quorum gives the same places](../docs/reference/protocol/checkpoints.md#the-top-of-a-long-board), and one member proves those rows | no rule changes | built |

Four members had 50,000 small scores, on loopback. A new reader took 4.5 s and 33 MB for all of them, and 74 ms and 43 kB for the top 50, or 104 ms with a member killed.
The command is `go test ./internal/lab/e2e -v -run TopOfALong -aged-scores 50000`.

It costs each member up to 2 KiB a row, and working out every row again after a start. Readers fetch the whole board meanwhile.
Only `leaderboard --top` uses it. The web pages still hold every score whole, and Python's table has them all.
