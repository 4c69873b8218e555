# Four keys, and where the proofs' targets stand

## The problem

Members' cores limit the rush, and three fifths of their check is decoding and adding points. If four ciphertexts shared one A, under four keys, a report would have 165 fewer.
That had been measured only on the row proof.

## The trial

`d24981b3` shares the randomness under one key, which hides nothing but costs a member the same. It decodes and multiplies each A once, and adds the further masks and keys. So it covers a member's whole arithmetic for a score:
both proofs, the coins, the sum with its noise and the shares. It leaves out three more proofs for each share, and the shorter reports' hashing and storing.
These are CPU ms from `proving.BenchmarkTally`, with IFMA. The three builds ran at once, three times, under a load of about 150.

| | linear | 32-64-10 | 100 trees | kB for the network |
| --- | --- | --- | --- | --- |
| today | 78, 92, 87 | 82, 97, 95 | 132, 139, 144 | 1,774 |
| four keys | 74, 78, 80 | 85, 87, 73 | 127, 126, 140 | 1,570, by counting |
| wider strips: a value that is sent weighs 75,000 in the layout, and not 30,000 | 80, 88, 90 | 99, 104, 105 | 124, 133, 143 | 1,682 |

**Four keys save about 10 ms, and are not kept.** Reading and storing 11% fewer bytes would add 3. That is 8% of [a member's 163 ms](2027-01-08-a-members-cpu.md), or 17.3 scores a second in place of 16.
For that, every ceremony and resharing would deal four secrets, each consortium of version 1 would need a new ceremony before it gained anything, and one r that met a key twice would show a difference of counts.

Wider strips lose, because the generators that are multiplied for each vouch grow as fast as the commitments shrink. A profile of the check found nothing else to take: adding points is 36%, square roots 17%, and no other function 5%.

Two other ways need no new key, and fail. With the keys x·G, x²·G and so on, decryption takes four rounds. With four generators and one secret, the A cannot be shared.

## Each target against its roofline

The ratios are against `821eeec`, with IFMA and then without, from [the faster prover](2027-01-08-faster-prover.md). Wide networks and products changed none beyond the noise, in three runs side by side. All five are missed. The counts of operations are estimates.

| target | measured | why |
| --- | --- | --- |
| a hospital's report in the desk: 0.5 | 0.57; 0.66 to 0.72 | The old protocol's roofline was 1.1 s of 4.5, at 7.5 ns an addition. Pads took out about two fifths of the additions, so it is now about 0.16 of the old time. Our kernels take 17 to 21 ns with their constant-time look-ups, which alone makes about 0.35. The rest is field work, in which no part is over a tenth |
| 500 trees on 8 cores: a third | about 0.5; 0.81 | A third of 2.6 s is 0.87. The fold alone takes 0.9 s, on one core, since each chunk's challenge depends on the last. It moves 48 bytes of limbs in and out for each of 265 million bits, and both ways of sharing it were slower |
| a small hospital's CPU: 0.4 | 0.45; 0.41 | It is 9 ms. Encrypting and the row proof are a fixed 2.5 of those, and its check of its own proof about 1, which we keep since a faulty proof shows records. The target is 1 ms away |
| its bytes: 0.75 | 1.0 to 1.05 | Of 26.8 kB for the network, the challenge's 220 ciphertexts are 14.1, the row proof 4.5, the coin 1.2 and the proof of inference 6.8. Four keys would give 0.81, and no coin as well 0.76. So no step that keeps the ciphertexts and both proofs reaches it |
| a member's arithmetic: 0.6 | 0.65 for forests, 0.95 to 1 for others; 0.79, and 0.84 to 1 | The roofline is 28 ms of 85, for about 38,000 decodings and 1.8 million additions. The two kernels take about 47, so a member that did nothing else would only just meet it. Four keys would give about 0.88 |

So a member needs fewer proofs to check, and not cheaper ones. Within three faults, four members who vouch for a proof of inference include an honest one, and a receipt's reader checks it anyway.
Each member would then check about half of them, and save some 25 ms. That changes what a vouch means, and was not built.

## Whole consortia

`desk-default.json` ran three times against `821eeec`, in turn, on an idle machine without IFMA. A hospital's CPU for a report went from 0.442, 0.344 and 0.376 s to 0.450, 0.269 and 0.449 at `763452ce`, which is no gain.
The p99 went from 46.9, 24.9 and 37.5 s to 36.5, 14.9 and 49.9. The two bad seeds drew heavier models, and [each large circuit then had a new prover](2027-01-08-workers.md#a-new-prover-for-each-large-circuit), which doubled its cost.
That is mended, and the desk was not timed again. `burst-default.json`, which has no such model, gave 0.66, 0.69 and 0.65 of version 1's.
