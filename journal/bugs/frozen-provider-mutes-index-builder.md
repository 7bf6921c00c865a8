# frozen-provider-mutes-index-builder: beside a frozen provider, an honest one that builds its index confirms no block

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/rebuilding.rs::a_provider_without_its_index_keeps_its_say_on_new_blocks` covers the wallets' side. The signer has no input left to test
- **Found by:** a model that tested the core, on real processes; no release had it

One of two providers was frozen and barred. While the other rebuilt its wallets' index, a node stayed `awaiting_providers`.

**Cause.** A provider without its whole index withheld its ledger hash if any other signed one, at whatever block. So nobody signed a hash for the new blocks.

**Fix.** That rule [is gone](rebuilding-provider-lets-liars-hide.md). The signer no longer knows of the index.
