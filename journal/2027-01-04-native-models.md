# Ordinary models without a child

This evaluator [has since been taken out](bugs/P10-models-in-the-hospitals-process.md).

## The problem

`burst.json` gave 1.18 times the scores an hour of `833ab68`, against a target of 1.5. Sandboxes took 39% of the machine, nearly half of that in the kernel:
for each of 40 hospitals and each model, a fork, the start of Go, a session of ONNX Runtime and some 1,700 page faults. Trees then kept their cores busy up to
1.5 times their cost, to hide their timing. With 988 hospitals the same overhead is paid 988 times for a score.

## Options

| option | why not, or why |
| --- | --- |
| Keep a child for several models | A model that took the runtime over would then see, and change, other teams' results. |
| A child in C | A prototype took 4.5 ms for 22 ([sandbox.md](2027-01-04-sandbox.md)). But our trees are Go, so there would be two kinds of child, and the padding would stay. Not built. |
| Score every model as its integer model | It is already evaluated in the hospital's process. But it differs from the file on a few records, and an unproved score promises the file's own. |
| **Compile ordinary models to our own instructions, with the runtime's rounding** | Chosen. |

A child is needed because the runtime is 29 MB of C++ that reads a stranger's file. Most models need some twenty operators of it. Package `native` turns those into
a straight list of instructions, each on a column of 256 records: thirteen one-line kernels, a dense layer and a forest. Softmax, the logistic function and ArgMax are
lists of those kernels. With no branch in the list, the time cannot depend on the records, so nothing is padded. The exception is a tree that does not fit the first cache.

It replaces package `forest`, which cut a graph in three and ran the ends in the runtime, inside the child. So there are still two ways to run an unproved model.

## The same bits

The benchmark compares 2 million predictions a score with stock ONNX Runtime, and shares no code with this. So "close" is not enough.

| what the runtime does | what we do |
| --- | --- |
| adds a unit's products in order with fused multiply-adds, 256 at a time, and the bias to the first such sum | the same |
| has polynomials of its own for exp, the logistic function and tanh | the same |
| adds a softmax's powers in vectors of 8 or 16, by the processor | the same, by the processor |
| gives LinearClassifier the C library's exp for few classes | the same. We guessed that few meant up to 7; the test said 4 |
| makes one Gemm of MatMul and Add, moves a single factor into a MatMul, and merges x·sigmoid(x) | declined, where it would change the rounding |
| rounds LinearClassifier differently in a batch of one record | not copied, and the documents say so |

In 34,770 tries at a random graph and 8,561 at a random ensemble, all that were admitted and compiled matched in every bit. Their records have NaN, infinities, both zeros and denormal numbers.
Those ran against the runtime's kernels for AVX-512. With that hidden from it, 2,502 more graphs matched its kernels for AVX2.

**What we gave up.** Each child used to try a forest against the runtime on made-up records. That took a child, so it is gone. In its place each hospital tries one network as it starts,
which uses every kernel, and sends all models to the sandbox if a risk differs. A forest behind an operator that we do not compile now runs at the runtime's speed, as do all forests on a processor without AVX2.
And an ordinary model runs at the hospital's own priority, as proofs do.

## Speed

Nanoseconds for a record of 32 features on one core with AVX2 (`go test -run - -bench . ./internal/eval/native`), on a busy machine. Loading is admission and compiling.

| model | run | loading, ms |
| --- | --- | --- |
| linear, 10 classes | 40 | 0.07 |
| 32-64-10 | 90 | 0.12 |
| 32-256-256-2 | 1,491 | 0.9 |
| 100 trees of depth 6, 10 classes | 501 | 4.3 |
| 600 trees of depth 5, 27 classes | 4,082 | 36 |

`make test-timed`'s observer guessed the hospital 2 times in 10 from unbalanced trees, which are no longer padded. Chance gives 2.

## The rest of a burst

With this change alone (`39c04f3`), two runs under a profiler on an idle machine of 32 cores without IFMA gave 25,199 and 25,014 scores an hour, and started no child.
In ms of CPU for a score, over all processes of a kind:

| | ms | of which |
| --- | --- | --- |
| 12 members | 2,192 | checking reports 1,190; shares and decrypting 286; the collector 57; consensus's own thread 49 |
| 40 hospitals | 1,060 | models 540, of which trees 200; encrypting and proving 310 |
| the teams and the driver | 239 | checking reports 123 |

**Wrong guesses.** We expected the hospitals' collector to be next, since it had 44% of the largest one's own process. It was under 2% of all hospitals, and transport was no larger.
What is left is curve arithmetic.

**Timer slack (kept).** Go's monitor thread sleeps 20 µs at a time while there is work. Sandboxes already had slack on their timers, and nodes now get 0.5 ms. In two runs side by side on four
busy cores, that thread's time for a score fell from 274 to 148 ms in the members and from 147 to 77 in the hospitals, of about 5,800 in all. On the full machine it had only 3% of the hospitals' time.

**Not built.** Turning rows into columns, and choosing the likeliest class, take 87 ms in plain Go. Walking shallow trees with vectors might save as much. Each is about 2% of a score, for more assembly that faces a stranger's model.

## Where that left one machine

With that day's work on members and on the arithmetic too, `burst.json` gave 1.60 to 1.71 times the scores an hour of `833ab68` ([the runs](2027-01-05-performance.md#one-machine)).

A proved score uses none of this. In `desk-private.json` without IFMA, at `c6bc26c`, hospitals took 12.6 CPU seconds for a score and members 5.4. At the hospitals, the inner-product argument had 2.9 s, the commitments to masks 2.4,
those to bits 1.1 and to reciprocals 0.9, running the integer model 0.7, and admitting and converting it 0.3. We found no waste there that would close the gap to 16 s.

## A timed test that failed

`TestHeavyModelsAtMostDoubleAnHonestWait` passed at `39c04f3`. At `efe1ec0` it failed with models at 150 times their cost: the 19th of 20 honest waits went from 0.63 to 1.31 s, where twice is allowed. The median fell from 0.57 to 0.50 s,
and three waits were over 1.2 s. The test asks for a core for each hospital, and its five hospitals and four members had four cores of a machine that other work shared. That may be the cause, but we did not show it.
The test is unchanged and has not been run again, so **the failure stands.** The attacks on running time passed in the same run.
