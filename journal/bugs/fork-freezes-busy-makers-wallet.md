# fork-freezes-busy-makers-wallet: A 6-block fork freezes a busy maker's wallet for minutes

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/work.rs::a_fork_under_a_busy_maker_costs_each_call_no_more_than_its_swaps`
- **Found by:** a model that ran stress tests

Six takers filled one quote 720 times in 6 blocks, and a fork replaced those blocks. The maker's wallet then answered nothing for 53 s, and with 1,332 swaps for 206 s, so it could not withdraw its quote.

**Cause.** Full nodes take back only 25 of a chain, so most swaps were refused. Each verdict made the wallet read every item anew, and reading the quote walked the whole ancestry of every fill. The work was cubic.
Parcels, the room of a quote, the view and cancellations each had a further walk for every swap.

**Fix.** The wallet takes all waiting verdicts in one step, reads what a fill rests on from the view, and sends a chain only as far as full nodes could take it. [The design entry](../wallet-work.md) lists each walk.

**Cost.** A transaction with 25 ancestors in a row that providers have not accepted is not sent until they have. It has no `refusal` meanwhile, and its `paused` says why it waits.
