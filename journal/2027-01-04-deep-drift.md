# Drift in deep networks: two gates, and sixteen normalised layers

**The problem.** Beyond one hidden layer, [the bound on drift](2027-01-04-two-faced-models.md) is an estimate at 32 probe records. We had noted that a file
might open its gates on real records and never all at once on the probes, and had not tried it. The same estimate refused honest networks of 16 layers with batch normalisation.

## The attack works

Two ReLUs in a row pass a gap only where a feature is above 5 and below 5.1. Each is open at some probes, so neither counts as always shut, and no probe opens both.
The file was proved with a drift of 0.005. Where its margin was 7.745, the integer model's was −7.745.

| a gap behind | at the probes only | and with each layer's most open gates | and along the heaviest path |
| --- | --- | --- | --- |
| two gates | proved | | refused, at 25 times the spread |
| sixty gates | proved | | refused, at 25 |
| 30 layers that average it, and two gates | proved | refused, at 4.5 | |
| 12 such layers, 16 gates, and a second branch whose gates are open at other probes | not run | **proved** | **proved** |
| no gap at all: 50 such layers take a value past its cap, behind two gates | not run | **proved** | **proved** |

The two new judgements are nine more lanes beside the 32, in the same backward pass. The most open gates overstated honest networks of 16 layers by 1.5 to 5 times, so that lane is allowed four times as much.

**The last two rows stay open.** Each rule that we could think of for them has an obvious answer, such as a pair of paths that cancel. A sound bound would have to say which gates
can be open together, which is as hard as verifying the network. Refusing what the worst case cannot clear would refuse honest deep networks too, so we say what the estimate is worth instead.
What would close it is a comparison on real records, which only hospitals hold. Their verdict would be one more unnoised bit about patients, and we have not built it.
The harm is bounded: the score is true of the integer model, which anyone with the file can export and deploy.

## Sixteen layers with batch normalisation

A ReLU's usual size allowed for all of the layer before it to be open. Behind batch normalisation half of it is, so after 16 layers the last one's usual size was 2·10⁷, where the probes reached 2·10⁵.
That was no mere slack in the estimate: a step of the last activations was 0.1.

| option | result, on two real tables, with default and fitted scales |
| --- | --- |
| scale the estimate down by what the probes reach | 2 of 4 proved, and one of those agreed with its file on only 99.47% |
| allow for half of the units, always | Tried before: plain networks of 6 to 20 layers ran into their caps. |
| **try that second, when the first try drifts too far** | A step is 0.0001. 2 of 4 proved |
| **and count a shift's error by its root mean square,** with the allowance above | 4 of 4 proved, each agreeing on 100.00% |

With 24 layers, 2 of 4 are proved, and with 32, 1 of 4. Sixteen layers with GELU are still refused, at 13 to 150 in a score. Much of that is probably slack, since the estimate adds the dip's steepest slope to the ReLU's in every layer.
