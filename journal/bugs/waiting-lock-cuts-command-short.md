# waiting-lock-cuts-command-short: a command is locked in mid-order, and a short unlocking cuts a swap short

- **State:** fixed
- **Test:** `tests/market/trading.rs::a_wallet_that_is_locked_during_a_swap_first_completes_it`, `tests/market/trading.rs::a_short_unlocking_cuts_no_swap_short`, `tests/market/seeds.rs::a_command_does_not_lean_on_an_unlocking_that_is_about_to_end`
- **Found by:** a model that checked a record of clients' requests

While [a lock waited for swaps](lock-cuts-swap-short.md), the wallet read neither `locked` nor `held`. A purchase that had its passphrase took no unlocking of its own, and bought 10 of 60.
The wallet now reads `held` then. A command also takes an unlocking of its own if a timed lock is due within 30 s, for which it may ask for the passphrase.

An `/unlock` for a few seconds replaced a longer one although shares were out, so their takers paid for cancellations. No change of the unlocking now takes from swaps under way any of the time that they had.
Such an unlocking can so last up to 15 s, but never longer than the one that it replaced. `locks_at` says so.
