# A national deadline

## The question for many machines

`national.json` needs about 80 cores at its peak, and real delays between sites, so one machine can show only what its scores cost.
Where does the wait go on 250 hospitals, of which some are always away? Does the record hold when machines are really cut off, and lose power, at the peak?
And with the same changes, what does a whole rush on 40 hospitals now give, with IFMA and with AVX2 alone?

`wide-consortium.json` with proofs needs about 450 CPU-s for a score and 150 GB, so it does not fit on one machine either. Do 100 members keep every promise?
