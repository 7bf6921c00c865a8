# N27: providers can link a wallet's addresses

- **State:** open
- **Test:** `crates/wallet/tests/trading/figures/totals.rs::no_provider_learns_that_two_addresses_are_one_wallets`
- **Found by:** a model that read the project's journal and docs

A wallet asks each provider for the proofs of its own transactions, and sends the same prefixes of its keys in every lookup. No figure or coin is at
risk, and the manual says what providers learn.

No change to the search can cure it. A wallet that pays or swaps sends the transaction to every provider from its own address, so that one honest provider is enough. That links its inputs, its change and
its IP address, whatever the search hides. Asking for each proof in a call of its own would pass the test and hide nothing, since the calls come from one address.

A [proxy](../proxy.md) now hides the IP address, and gives each provider a circuit of its own. A separate circuit for each lookup and broadcast was weighed, and not built, since the contents link them anyway.
One lookup names all of a wallet's keys, by 24 to 30 bits each. A provider can match a broadcast's inputs and change against those, and two lookups against each other, whatever circuits they came by.

A cure needs either every whole block, which is the download that a lite node exists to avoid, or private information retrieval. That is a new subsystem, and was not built.

**Since the search goes by tables,** [one provider is asked in place of all](../search-by-tables.md#what-each-host-learns), and after an absence of up to two eras it learns only of coins and matches. It can still link those.
