# unheard-providers-read-current: providers read as current while the node hears none

- **State:** fixed
- **Test:** `tests/market/providers.rs::no_provider_reads_current_while_the_node_hears_none`
- **Found by:** a model that used the page and the commands as a new trader

A node is unsynced after 19 s of silence, but the cross-check keeps a standing for 45 s. The API now gives `silent` in between.
