# reorganisation-stalls-live-swap: a swap during a reorganisation loses 3 s, or its row

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/blocks.rs::a_provider_that_only_seemed_behind_is_asked_again_and_one_that_is_behind_gets_no_say`
- **Found by:** a model that compared the `market` scenario with the last release

Only a current provider's word on coins counts. When a node learns of a longer branch, every provider seems behind until its next statement arrives. Answers that came in that moment were dropped,
and nobody was asked again. With one silent provider, the check then ran for its whole 3 s. A taker passed over the row, and a maker told its taker to wait.

A provider that proves current within 1.5 s is now asked again. [Lost races](../lost-races.md#the-tail-of-live-swaps) has the trace.
