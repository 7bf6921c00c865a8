# N27: providers can link a wallet's addresses

- **State:** open
- **Test:** `crates/wallet/tests/trading/figures.rs::no_provider_learns_that_two_addresses_are_one_wallets`
- **Found by:** a model that read the project's journal and docs

A wallet asks each provider for the proofs of its own transactions, and sends the same prefixes of its keys in every lookup. No figure or coin is at
risk, and the manual says what providers learn.

No fix was tried. A wallet could fetch whole blocks and all filters, which is the download that a lite node exists to avoid, or use private
information retrieval and an anonymous transport, which is a new subsystem.
