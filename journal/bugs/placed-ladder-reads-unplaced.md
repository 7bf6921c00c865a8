# placed-ladder-reads-unplaced: a dry run with a placed ladder's key says that nothing was signed

- **State:** fixed
- **Test:** `tests/market/kinds.rs::a_dry_run_gives_its_key_back_and_shows_the_order_that_the_key_has_placed`
- **Found by:** a model that checked its record of clients' requests

Once the ladder had traded, the dry run got `changed`. A client that followed the message sold twice.

**Cause.** The dry run planned the ladder, and so compared `fills`, without looking its key up.

**Fix.** The key is looked up before anything is planned.
