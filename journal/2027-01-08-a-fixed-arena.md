# A fixed arena for each call

> **Superseded in part.** Where sides vary, every patient now has [the same shapes](2027-01-08-the-same-shapes.md).

## The problem
Three leaks had one cause: [P580](bugs/P580-a-stays-length-exhausts-memory.md), [P583](bugs/P583-a-stays-length-fragments-the-heap.md) and [P700](bugs/P700-a-stays-length-shows-in-memory.md).
A child took memory as a patient needed it, and to run out was the machine's trouble, which is public. Each fix had bounded the need a little better, by tuning the C library.

| option | why not |
| --- | --- |
| Set aside all that the kernel lets the child take | That is only bookkeeping. A machine with less still fails by the record |
| The runtime's hook for an allocator | It covers tensors. A Resize of 8 MiB built 24 MiB of tables beside them |
| Treat running out as a crash, and go on in a new child | The time of loading again would show |
| **Replace `malloc` while a call runs** | Chosen. It also wipes each block, so all the tuning went, and so did P583's fresh pages for each tensor |

## Its size
How far a call reaches, over the peak that admission reckons:

| | |
| --- | --- |
| Varying sides: BERT, ViT, Swin, ConvNeXt, DenseNet, ResNet and two LSTMs | at most 1.31 |
| The same on up to 200 other sides each, over their own reach at the greatest | at most 1.00 |
| Fixed sides, where the runtime keeps buffers for later nodes: convolutional networks | 0.9 to 1.5 |
| The same for ViT, BERT and Swin, whose peaks are under 12 MB | 2.3 to 3.5 |

So an arena has three times the peak, and up to 50 MiB more, and a blank patient must fit in two thirds of it. The price is memory: a thread was counted at 1.33 times the peak, so a run gets fewer threads, and the largest model that is admitted is smaller.
With fixed sides every record needs the same, so the arena is only a ceiling, and its pages are taken as they are reached.

## Wrong guesses
- With one heap for all sizes, small blocks split the gaps, and a BERT reached 1.23 times as far on a shorter text. They now have a region of their own.
- We took it that a call frees all that it takes. A thread's own variables are allocated on first use, and so are a few statics: of 3,000 random graphs on 118 operators, 16 kept more than the usual two blocks in their first call, and none in its second.
  Variables are now made beforehand, and a call that keeps a block is made again in new pages.
- The runtime aborts if it is refused a block while it unwinds from the first refusal. A spare region has room for that.
