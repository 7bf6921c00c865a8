# unsynced-maker-cannot-raise-its-ask: a maker can't back off in an outage

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/unsynced.rs::an_unsynced_maker_may_only_back_off`
- **Found by:** a model that tested orders on the real programs

`offer change --rate-only` to a higher ask got `unsynced`. The quote came back at its old price, and was bought.

**Cause.** Every change needed a wallet that was ready to sign.

**Fix.** A change that only backs off needs none, as it needs no passphrase. Its preview is never provisional, so `--yes` places it.
