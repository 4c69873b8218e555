# The sandbox

> **Superseded in part.** Ordinary models now [run with no child process](2027-01-04-native-models.md), and the rest still run as described here.

A hospital runs a stranger's model next to patients' records. Admission narrows what a model can ask for, but ONNX Runtime
is 29 MB of C++, so we assume that a model can take over the process that runs it. That process must then be able to do
nothing but return predictions.

All figures are from a shared 32-core machine that was busy (load 9 to 35), with Linux 7.3 and ONNX Runtime 1.31.1.
Compare them with each other, not with a quiet machine.

## What is enough

This kernel offers seccomp filters and Landlock ABI 11, but many hospitals' kernels will lack Landlock. We require seccomp
and add Landlock where it exists. The allowlist has 29 calls, and none takes a path, makes a socket or a process, or names
another process, so it is a whole sandbox by itself. The tests make 14 attempts from inside a real child, under both, under
seccomp alone and under neither, and under Landlock alone where it should suffice. All fail under seccomp alone and all
succeed under neither, as root and as `nobody`. In ordinary runs, strace shows the filter refusing only `clone3`.

**We meant to use `elastic/go-seccomp-bpf` v1.6.0, and did not.** We printed its program for two conditional rules,
"`tgkill` if the pid is 777" and "`mmap` without `PROT_EXEC`". When the first condition fails, the program jumps to the next
rule with the argument still in the accumulator, and compares it with `mmap`'s number, 9. So `tgkill(9, ...)` is judged by
`mmap`'s rule and can be allowed. It also ignores the result by which the kernel says that a thread did not take the
filter. Our compiler is 13 lines, every rule ends in a verdict, and a test runs its output in a BPF interpreter against a
plain reading of the rules.

**The first test of `external_data` showed nothing.** Its model failed in the sandbox, but also outside: the runtime's
optimiser stops at a one-element external tensor before reading it. With 512 elements, an unconfined child returns the
file's content as a risk, and a confined one does not. Only the unconfined control revealed this.

## Whose fault is it

A model's error must become a failed record, or the model could signal by making a hospital fall silent. The machine's
trouble must become a retry, or a bad day would be published as a score. Three cases blur the line.

- **No memory** comes back from the runtime as an error like any other. Matching its text would let a model forge it, since
  the text repeats names from the model. We read the thread's `errno` instead. A test raises the memory limit from 64 KiB
  until the run succeeds. With the check removed, its first run "succeeds" with wrong predictions.
- **A crash.** The runtime checks for integer division by zero, but dividing the least integer by -1 kills it with SIGFPE,
  and a record can decide whether that happens. Admission refuses such a division, but there may be other crashes. So a
  fault that the processor raises inside the runtime, with no failed allocation before it, counts as the model's. It fails
  all records: finding the guilty ones would take a new process for each. The same signal sent by someone is an error.
- **A call that the filter refuses,** on a system with other libraries, would make every model seem to fail. The first
  child of each forker therefore runs a model of our own after locking down, and no other is made until the answer is right.

If a batch gives an error, each of its records is run alone. Bisecting would be quicker for one bad record, but would run
every record 11 times when all are bad, and the model chooses which. Batches have fixed boundaries, and threads take whole
batches from one loaded model, so the number of cores cannot change any rounding.

## What a start costs

No process sees two teams' models, so 40 hospitals start 40 processes for each submission. CPU time of a child's whole life
with a trivial model, as means of 61 children, twice each:

| child | without CometBFT | with CometBFT linked |
| --- | --- | --- |
| empty environment | 51, 52 ms | 108, 106 ms |
| `GOMAXPROCS=1 GOGC=off` until the job arrives (chosen) | 50, 50 ms | 67, 69 ms |
| that, and huge pages for malloc | 49, 51 ms | 70, 80 ms |

We had guessed that CometBFT's initialisers would cost 3 to 5 ms. They doubled the cost. Two of its protobuf packages take
16 ms, and most of the rest went away once Go stopped collecting garbage on 32 cores while they ran. Huge pages removed
over 40% of the page faults and saved no time. The child's environment is thus two constants, and nothing of the parent's.

The pool keeps a child ready, so this is CPU but seldom wait. With a ready child, a 32-64-2 network took 3.3 ms for one
record, 18 ms for 50,000, and 116 ms for 470,000, or 36 ms on 8 cores (`go test -bench . ./internal/eval/sandbox`).

## Forking before Go starts

Those 68 ms came to 2.7 CPU-seconds for each score, more than the models themselves take in the clear, and would have
filled a one-core hospital at the rush's 11.7 submissions a second. In a C program, loading the library took 4 to 6 ms,
creating the runtime's environment 19 to 24 ms, and the first session 4 to 6 ms. Forking after all that took 4.1 to 4.7 ms.

| option | CPU for a child | why not |
| --- | --- | --- |
| Start the program afresh | 60, 59, 59 ms | |
| Keep a child for each team | not built | 300 teams at 40 MB each, in every hospital. Most teams submit too rarely for a cache. |
| A whole child in C | about 4.5 ms, in the prototype | The code that faces a hostile model would be the one part that is not memory safe. |
| A second, small executable | saves about 12 ms | Two files that must be of one version. |
| **A C constructor that forks before Go's runtime starts** | 21, 23, 23 ms | |

The first and last rows are three alternating runs of `BenchmarkStart`, 200 children each, on the shared machine.

Go cannot fork once it runs, but a C constructor runs before it does, as in runc. So 70 lines of C set ONNX Runtime up and
then make a copy for each run, and each copy goes on into Go. The copies are made with `CLONE_PARENT`. With a plain fork they
would be the forker's children: the hospital could not wait for them, and had the forker ignored them, their CPU time would
have vanished from the benchmark.

A child also does its work from its package's `init`, not from `main`. We expected that to skip all of CometBFT's
initialisers, 12 of the 14 ms. It skips about a third of the 14: the package needs `net` and `testing`, whose turn comes
late. `BenchmarkStart` does not link CometBFT, so the real program's children cost some 7 ms more than the table says.

What remains is spread thin: Go's own start, its threads, and page faults. The price is that all copies share one layout
of the address space, so a model that learnt an address in one run could use it in the next, if it had a way to tell its author.

[What a report costs](2027-01-04-report-cost.md) takes this further.

## Making way, but not for ever

The forker and its children used to run at nice 10, so that a hospital's own messages [go first](2027-01-04-rush.md). Beside 40 busy threads on
a core, that is a four-hundredth of it. A run of a few milliseconds then took up to 4.5 s, and 17 s if those threads were another
login's and slept now and then. All the while the hospital said that it was working, so every score waited. [bugs.md](2027-01-04-bugs.md) has the fault run.

| option | why not |
| --- | --- |
| The usual priority always | It gives up what the rush and [overload](2027-01-04-overload.md) gained. |
| Raise a starved child's priority | Only root may. |
| A shorter timeout, and try again | The next child starves too, and a heavy model would never finish. |
| **Repeat a starved run in a child that never lowered its own** | Chosen. |

The forker now keeps the hospital's priority, and each copy lowers its own if it is told to. One that has had less than a hundredth of a
core for a second is given up, and for the next minute no child is told to. Nothing waits for the one that was killed, since even its end needs a core.
We first allowed 3 s, which would still let every run take nearly that long. A model that sleeps can buy the usual priority, and nothing else.

## Known limits

- A child that a model has taken over can still hang or exit, and its running time is visible.
- Threads are not limited in number. `RLIMIT_DATA` limits writable memory, which such a child could get around by making
  pages read-only. It is first in line for the kernel's out-of-memory killer.
- The allowlist is written for arm64 too, but has been run only on x86-64 with glibc 2.36.
