# old-deposit-gets-next-payers-label: A reused address shows the last payer's deposit as the next payer's

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/addresses.rs::a_wallet_that_went_round_its_ring_keeps_each_payers_deposits_and_gives_no_address_again`
- **Found by:** a model that played a desk's week

Ann's address went to Bob, and Ann's deposit then read as his.

**Cause.** Every deposit had its address's present label.

**Fix.** When an address is handed out again, the wallet notes the height and the label that it last had. Deposits and outputs up to that height show that label. It follows from records that 0.5.0 wrote too. The BIP329 file carries the same, so that a restore from the words agrees.
