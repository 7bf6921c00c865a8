# credits-lack-deposits: `credit.py` prints totals that lack deposits

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/desk.rs::a_restored_wallet_vouches_for_no_sum_until_it_has_its_addresses_and_has_searched_for_them`, `tests/market/python.rs::the_crediting_program_gives_no_totals_from_a_restored_wallet_that_lacks_its_addresses`
- **Found by:** a model that tested the desk. No release had it

While the search after `deposits open` ran, the program only warned. Before that `open`, a wallet that was restored from words gave a reader with no cursor an empty feed, with no warning at all. A final deposit of unknown amount was also left out in silence.

**Cause.** The feed did not say up to where its final rows were whole. `incomplete` can't serve for that, since it is set for a moment after every block.

**Fix.** The reply has `final_to`, and the program prints no totals while that is null. It counts the deposits of unknown amount. A restored or copied wallet with a seed and no deposit addresses calls its feed incomplete.

A wallet that is opened with too small a number still can't tell, unless the reader has a cursor.
