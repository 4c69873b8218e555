# What a report costs a hospital

On virtual machines at the rush's peak a report cost 110 ms of CPU on average, 30% of the machine's time was the kernel's,
and machines with six small hospitals on 8 cores were full. We set out to halve that, and came near only for large hospitals.

We ran five real hospitals through 70 submissions of the rush's mix, profiled each with its children and the kernel
(`perf record -g`), and read CPU time and page faults from `/proc`. The shared 32-core machine had a load of 300 to 700, so the
old and new programs ran at the same time. Each figure is a mean over one run's reports, and includes about 3.5 ms of proving.

| ms of CPU for a report | 12,000 records | 38,000 | 470,000 | children's page faults, smallest and largest |
| --- | --- | --- | --- | --- |
| before, in three runs | 57, 53, 55 | 72, 70, 70 | 285, 290, 302 | 3,000 and 16,800 |
| the first step, beside the first two | 39, 36 | 47, 46 | 174, 195 | 1,800 and 3,300 |
| both steps, beside the third | 35 | 44 | 161 | 1,700 and 2,300 |

The changes of a step went in together, so we do not know the share of each.

## The first step

- **Fresh memory.** A child allocated each batch's outputs anew, and touching a new page is dear. Each thread now lends the
  runtime the same buffers for every batch. With the rest of this step, the largest hospital's children went from 99 ms in the
  kernel to 33.
- **Predictions** cross the socket as one byte for a record, or nine with a risk, and are counted from those bytes. They were
  12 bytes, and then 36 more in three lists. The parent still checks every value.
- **Initialisers.** Go takes ready packages in alphabetical order, so one import late in the alphabet puts a package behind
  hundreds. We had blamed `net` and `testing`, but without them the sandbox only moved from 318th to 274th. Without
  `runtime/debug` and `path/filepath` too it is 171st, ahead of CometBFT's protobuf packages. A test keeps those imports out.
- **The self-test** runs in the first child of each forker. The others are copies of the same state.
- **Timers.** A child has 2 ms of timer slack, so that Go's monitor thread cannot wake every 20 µs.
- **Waiting.** A run no longer waits for its successor to be forked, up to three children are ready, and proofs have turns apart
  from runs, so a hospital with one core can prove while it waits for a child. It may thus be busy on up to twice `cores`.
  `GOMAXPROCS` is `cores` and one more. We did not measure throughput on one core.

## The second step

Mapping the features took 8.6 ms of each of the largest hospital's children. They are now in huge pages where the kernel agrees
(`MADV_COLLAPSE`), and those children spend 17 ms in the kernel, not 33. Choosing a class from ten scores took 19 ms and counting 5, so
we took the branches out of both. The C library keeps one heap in a child. The small hospital gained nothing that we could measure.

## Memory

Five hospitals of 50,000 records were sent forests all at once, of 100 and of 1,000 trees, the latter near the limit on size.

| option | submissions | peak of a hospital's own process, MiB |
| --- | --- | --- |
| before | 40 | 234 to 262 |
| large models admitted one at a time, and the collector's percentage set after each collection | 40 | 164 to 223 |
| that admission, room for two large models and not three, and a soft limit that follows the live heap (chosen) | 12 | 124 to 136 |

The last run is shorter than the others, and the limit is soft, so 150 MiB is a measurement and not a guarantee. The price is
that a hospital of 12,000 records, which has room for more garbage now, peaks at 95 MiB and not 66.

We also tried an untouched ballast of 80 MiB to make collections rare. One hospital of five came to 122 MiB of anonymous memory,
probably because Go cleared the ballast.

## What is left

For 470,000 records, the runtime's arithmetic is about 42 ms and our trees 30, as means over the mix. For 12,000 records a child is
about 22 ms, spread thin: 4.7 in the runtime, 2.9 in the initialisers that still come first, 2.1 in Go's own start, 1 in the fork,
and 1,700 page faults across them all. The hospital's own process spends 1.9 ms in Go's monitor thread, about 1 on admission, and about 2 on calls to members.

| not built | why not |
| --- | --- |
| A child in C for models without trees | It might save 10 ms, but there would be two sandboxes to get right. |
| A second, small executable | It might save 4 ms, and two files must then be of one version. |
| Entering Landlock once, in the forker | Children would share a domain, and Landlock would no longer keep them from each other. |
| Dropping a forest's trial against the runtime, or its admission at the hospital | Each is a defence, and together they come to about 3 ms over the mix. |
