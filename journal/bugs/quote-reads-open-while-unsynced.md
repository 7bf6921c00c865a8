# quote-reads-open-while-unsynced: a quote read "open to takers" while its node was not synced

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/changes.rs::a_quote_reads_paused_while_the_node_is_not_synced`
- **Found by:** a model that tested the wallet

The history asked whether the wallet had once reached its tip, which stays true when a node loses its providers. The wallet now notes whether the node
is synced each time that it follows it, which is before every reply. A search that is far behind is named too. The case passes, with its trigger and
without.
