# genesis-block-spend-sells-phantom-tokens: the issuer could make a buyer pay and get no tokens

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/claims.rs::a_buyer_counts_no_tokens_from_a_parent_that_the_genesis_block_could_hold`
- **Found by:** a model that reviewed the design

No ledger applies the genesis block. The issuer spent the supply inside that block, and later showed the spend as an unconfirmed parent. The buyer
replayed it and counted tokens that no ledger has.

Refusing every parent that spends the genesis transaction would have stopped an honest issuer's quotes for a block whenever its node split the supply.
So a parent must show that it can't be in the genesis block: it spends the genesis transaction with a relative lock of one block. Wallets give every
such input that lock, which is long past. Tokens from any other such parent count as those of a recovery do: not at all.

The cost: if release 7457b59 signed the supply's first spend, its change can be swapped only once it is mined. The case passes, with its trigger and
without.
