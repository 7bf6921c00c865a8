# damaged-spend-row-is-replayed: replay takes a damaged spend for a creation

- **State:** fixed
- **Test:** `crates/store/tests/store/damage.rs::replay_never_revives_an_entry_whose_spend_is_misread_as_a_creation`
- **Found by:** a model that followed up earlier leads

A row's weight was changed on disk from -1 to 1 under a running provider. A repeated recovery then found the spent entry alive, and the provider signed a wrong ledger hash.

Replay checked a page of rows once in a process, and after that trusted the row's own sum, which leaves out the weight. It now checks the page whenever it finds a row.
The earlier guess was that this needed a new format with the weight in the sum. That would have left old tables open to the fault.

It costs one XXH3 of 4 KiB for each entry that a block spends from a table on disk, which made replay [about a quarter slower](../earlier-figures.md#what-the-fixes-of-a42652a4-cost).

The case that first showed it passes, with its trigger and without.
