# crediting-program-keeps-revoked-amount: `credit.py` keeps an amount that rested on a revoked release

- **State:** fixed
- **Test:** `tests/market/python.rs::the_crediting_program_keeps_an_amount_that_a_copy_can_not_prove_unless_it_is_revoked`, and `crates/wallet/tests/trading/feed.rs::the_amounts_of_a_revoked_release_leave_the_readers_books`
- **Found by:** a model that read the code

After a revocation the feed begins anew, and a row's amount may be null. The program kept the false amount, and credited it.

**Cause.** It keeps an amount that a restored copy can't prove, and `restarted` did not tell the two cases apart.

**Fix.** The feed lists `withdrawn_releases`. At a pin that is new to it, the program forgets all amounts and reads the feed from its start. That also mends a database that the earlier program has kept.
