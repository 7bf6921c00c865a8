# limit-order-dry-run-forgets-its-key: a dry run with a limit order's key hides the order and gives a new key

- **State:** fixed
- **Test:** `tests/market/kinds.rs::a_dry_run_gives_its_key_back_and_shows_the_order_that_the_key_has_placed`
- **Found by:** a model that checked its record of clients' requests

A client that followed the manual after a lost reply bought twice. Quotes, changes and ladders did the same.

**Cause.** Their dry runs never looked the key up, and `dry_run` was part of a request's saved identity.

**Fix.** A dry run has the identity of its order, and looks its key up first. Quotes, changes and ladders share one path for that, in `crates/node/src/market/quoting.rs`.
