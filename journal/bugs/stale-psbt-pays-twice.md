# stale-psbt-pays-twice: one bare key gave two PSBTs that could both be mined

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/watching.rs::a_bare_key_whose_psbt_has_gone_stale_pays_once_if_its_signer_sends_that`
- **Found by:** a model that tried to lose money with an outside signer

A fork or a false refusal made a PSBT stale, and repeating its key gave a new one on other coins. The node would refuse the old one, but a signer that sends its own transactions had the payee paid twice.
The key now names a coin of its unsigned order, as it does for an evicted one. The new PSBT spends that coin, and the repeat gets `key_undecided` while the coin is busy.
