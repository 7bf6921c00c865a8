# outputs-name-an-unsearched-block: the list of outputs has a coin that the block which it names has spent

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/totals.rs::the_list_of_outputs_names_no_block_that_the_search_has_yet_to_make_whole`
- **Found by:** a model that checked the record of a load

A second copy of a wallet listed a coin as spendable, although the first had spent it in the block that the list named. `Wallet::outputs` named the ledger's block, and only the search shows a plain payment of another copy's.

The list now names the last whole block, as the base-coin total does, and an output that was mined later is not yet `confirmed`. Where the total would be unknown, as with a gap, the new field `incomplete` says why.
The load was not run again.
