# stray-provider-key-stops-wallets-start: after the upgrade, `kestrel start` refuses a wallet's folder that has a provider's or monitor's key

- **State:** fixed
- **Test:** `tests/operator/installed.rs::a_wallet_starts_although_its_folder_has_a_providers_key`
- **Found by:** a model that tested the operators' tools

**Cause.** The [guard for a provider's folder](start-runs-lite-node-in-providers-folder.md) went by the key file alone, and `provider init` writes that into the usual folder.

**Fix.** A folder that holds a wallet is no server's.
