# The rush, after streams, earlier coins and cheaper proofs

## The question for many machines

One machine shows what a score costs, but not what a team waits: the rush's peak needs about 100 cores, with real delays between sites.
With one stream to each member, commitments in the block that saves a submission, and the cheaper proofs: where does the wait go now, with IFMA and with AVX2 alone?
How many scores a second do the 24 machines carry, and do epochs and the wait for a return keep every promise among faults?
