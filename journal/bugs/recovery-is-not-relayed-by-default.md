# recovery-is-not-relayed-by-default: default Litecoin nodes relay no recovery of detached tokens

- **State:** open
- **Test:** `crates/wallet/tests/trading/fees.rs::a_recovery_fits_the_data_output_that_default_full_nodes_relay`
- **Found by:** a model, with a probe of Litecoin Core's policy

A recovery's data output has about 1 KB, and a default node relays 83 bytes. A provider can let it through, but it is mined only by a miner with the same setting.

[The design that mends it](../relayed-recovery.md) needs new token rules, and has not been built.
