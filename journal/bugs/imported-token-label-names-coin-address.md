# imported-token-label-names-coin-address: an import turns a payee's token address into a base-coin address

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/addresses.rs::a_payees_token_address_stays_one_through_an_export_of_the_labels`
- **Found by:** a model that checked outside systems

**Cause.** BIP329 files had only the base chain's form of the script.

**Fix.** They carry the token address in a further field, which an import takes if it names the same script.
