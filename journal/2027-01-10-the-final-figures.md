# The final figures of version 4

## The question for many machines

The rush needs about 136 cores and real delays between sites, so one machine shows only what its scores cost. Since the last whole rush, readers hold less for a score, members' checks have changed, and the base drops hospitals that are gone.
On the final code and the rush's 24 machines: do reads now keep within 250 ms? What do the rush with faults, 30 scores a second and AVX2 alone give? And does `national.json` end in one ranking?
