# strangers-dust-bars-restored-exports: a stranger's payment to a change address bars a restored wallet's exports

- **State:** open
- **Test:** `crates/wallet/tests/trading/guesses.rs::a_strangers_dust_on_a_change_key_bars_no_export_of_a_restored_wallet`
- **Found by:** a model that read the code

A stranger sends a transaction whose only output pays one of the wallet's change addresses. A restore from words then refuses its exports until `kestrel deposits open 1`, as the refusal says. The test shows that this remedy works. No answer is wrong.

**Cause.** That is the form of a sweep of deposit addresses, which a restore lacks. Exporting a sweep as income would be a wrong answer.

| Option | Verdict |
|---|---|
| Require a tag, or a least amount | A stranger can copy a tag's form, and pay any amount. Other software drops the tag when it raises a sweep's fee, which would then be exported as income |
| Give sweeps a tag that any copy can check | Those of 0.7.0 have none, and a stranger can imitate those |
| Derive the first deposit keys unasked | A desk may have given out only later ones, and all 200,000 cost a long search that any stranger could set off |
| Read the inputs' scripts | A taproot spend does not show its key, and providers have no index of txids |
