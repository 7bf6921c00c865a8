# Fresh seeds and the full fleet, after the downlink's budget

## The questions

None has an answer for this version, and each needs more cores or memory than the development machine has. One machine of 32 cores and 64 GB should do.

1. Do 50,000 fresh splits and 10,000 fresh runs of `lab faults` pass, with none that never becomes ready?
2. What do the modelled `storm-release`, `all-wake` and `storm-reorg` take with 200,000 nodes?
3. Why did the modelled `scaled-orders` go [from 5.1 to 8.0 s](bugs/orders-fill-providers-lines.md)? What are an order's 20 calls, and which could go?
4. Is QUIC's smaller window why [a full block took 42 s](climb.md#the-jam-again) on capped, lossy links, where 0.7.0 took 32?
