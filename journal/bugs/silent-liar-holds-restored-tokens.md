# silent-liar-holds-restored-tokens: one silent provider kept a restored wallet from giving its KST

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/liars.rs::no_provider_holds_the_coin_total_of_a_wallet_with_a_long_search`, `crates/wallet/tests/trading/figures/liars.rs::coin_comes_right_in_the_end_beside_a_provider_that_never_answers`
- **Found by:** a model, while it designed the commitment

A wallet that had missed blocks gave no balance until they were whole, and [one provider could prevent that](false-commitment-holds-long-search.md). Release 0.4.0 gave the KST.
A [hearing](../hearings.md) now ends that search. An earlier fix let KST go on without the provider, which [gave a wrong total](later-failures-count-as-obstruction.md).
