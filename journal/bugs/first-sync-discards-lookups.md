# first-sync-discards-lookups: a wallet's first sync throws away what it looked up during the catch-up

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/lookups.rs::a_wallet_that_has_never_been_synced_keeps_what_it_fetched_during_the_catch_up`
- **Found by:** a model that traced a nap on real processes

A new wallet steps back six blocks at its first sync. Its early lookups began above those blocks, so it dialled every provider and asked again. On a mobile line the base-coin total came 1.1 s after the ledger. No figure was wrong.

**Fix.** The search begins where the wallet will stand after that step.
