# Hiding how long a model takes

> **Superseded in part.** Ordinary models now [take the same time on any records](2027-01-04-native-models.md), and need no padding.

## The problem

The public blocks say when each hospital reported, and a model can be slow on the records that it chooses. `make test-timed` plays an
observer who guesses that the hospital which reports last has a trait: five hospitals of 100,000 records and one core each, on four
cores of a machine that was busy with other work. Chance gives 2 of 10.

| right guesses of 10 | before | time slots | time slots and padding |
| --- | --- | --- | --- |
| unbalanced trees | 10 | 2 | 1 |
| `Pow` on numbers that leave the C library's fast path | 10 | 1 | 1 |
| `PRelu` on random signs | 10 | **7** | 3 |
| denormal numbers | 1 | 0 | 2 |

This processor, an AMD EPYC, is no slower with denormal numbers: 29 µs a record without them and 27 with. They had cost 130 times on
another. So the last row shows nothing, and the test that guards it looks for the numbers themselves, which a child now flushes to zero.

## Options

| option | why not, or what it cost |
| --- | --- |
| Make every operator take constant time | Flushing denormals and walking trees to a fixed depth close the two known attacks. But the table below found four more operators in a minute, and the runtime is not ours. |
| Hide which hospital reported when | Members see it anyway, and the seal shows the slowest. |
| A random delay | It must be several times the signal, so it costs more than padding, and averaging wears it down. |
| Hold the report back, but free the cores | The next model's report then gives the time away. |
| **Keep the cores and the report until a slot ends** | Chosen. It needs no list of operators, and costs no processor time. |

One node on 1,024 columns, in ns a record, with the cost as it was:

| | zeros | chosen numbers | cost |
| --- | --- | --- | --- |
| `Elu` | 3,586 | 8,694 | 3,622 |
| `Softplus` | 12,828 | 25,606 | 11,312 |
| `Pow` | 3,915 | 24,129 | 11,723 |
| `PRelu` | 855 | 5,804 | 7,627 |
| 400 trees of depth 20 | 366 | 4,221 | 6,385 |
| 10 full trees of depth 12, 10 classes | | 537 | 146 |

A slot must cover the worst case, so those rates went up, and trees too large for the cache get less of the forest's discount. Ordinary models
took 0.4 to 1.4 times their cost, the cheapest most, so a slot is 1.5 times the cost and 80 ns more for each record. Loading comes before the slot, and the child gets the
records only afterwards. For the same reason the forest's self-check now uses made-up records: on real ones, a model could choose the slow engine by a patient.

Each hospital times a network of our own as it starts, and stretches its slots if its machine is slow. One try gave 1.0 to 1.9 on one machine, so it takes the best of five.

## What failed

**A slot alone does not hold on a busy machine.** `PRelu` still named the hospital 7 times in 10. Other programs stretch the slow run past its slot, and leave the
quick one inside. Resting is not stretched, so the only fair padding is work. Admission now calls a model *uneven* if it has trees, or over 100 ns a record in operators that branch
on values or call the C library, and such a run keeps its cores busy up to its bound. Linear models and networks only rest.

**Doubling a missed slot slowed a saturated machine.** With 40 hospitals and 12 members on one 32-core machine, at 7 submissions a second for 40 s, in alternating runs:

| | p50, s | p99, s | CPU s a score |
| --- | --- | --- | --- |
| no slots | 7.0, 8.3 | 13.8, 16.8 | 5.0, 5.2 |
| slots that double | 9.8, 9.0 | 20.1, 18.7 | 5.2, 5.2 |

That load is beyond what the machine can do, so nearly every slot is missed. With padding, such a miss says nothing of the records, so a slot now grows by a quarter
until it is four times as long, and doubles only after that. We have not repeated those runs since, nor measured slots on a rush of many machines.

## What is left

A hole in the cost model lets a run outlast its padding, and each extension is then visible. So is an overrun. A steady model can still vary by up to 100 ns a record,
which shows only when its slot is missed. Rounds of training run no model of the team's, and have no slot.
