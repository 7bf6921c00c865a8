# made-up-tags-stop-merges: One provider's made-up list stops every merge and split

- **State:** open
- **Test:** `tests/open-bugs/made-up-tags-stop-merges.py`
- **Found by:** a model that played bad peers

No fix has been tried.

- **Promise:** K13 (listed coins are only spent last), B9. crates/wallet/src/survey.rs says that a liar "can only make the key wait".
- **Steps:** Restore a wallet that has three confirmed coins. One of five providers answers `Tags` with those coins, under a made-up txid and with no tag. The other four list nothing. Preview `outputs/merge` and `outputs/split`.
- **Got:** Both get `wrong_state`: "this needs two outputs of coin that can be spent now", while the balance calls all three spendable. It is the same 200 blocks later, and after a restart. Nothing names the provider.
- **How often:** Every run.
- **Cause:** crates/wallet/src/survey.rs:108 believes any one provider's list, which never expires. crates/wallet/src/coins.rs:161 marks those coins as promised, and crates/wallet/src/outputs.rs:166 drops them, where a payment takes them last. By the code, stock.rs:220 likewise stops a maker's automatic splits, and naming the outputs gets round it.
