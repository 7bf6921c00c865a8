# legs-are-quadratic: reading a transaction with very many outputs to the wallet took time in the square of their number

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/large_blocks.rs::a_transaction_with_20_000_outputs_to_the_wallet_is_read_whole`
- **Found by:** a model that followed the leads

For each output the wallet parsed the transaction's payload again, which scans every output. Each transaction's claims are now read once for a call.
The test checks the result, and not the time.
