# upgraded-restore-repeats-invoice: a wallet that an earlier release restored gives out an open invoice's address

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/addresses.rs::a_wallet_that_went_round_its_ring_keeps_each_payers_deposits_and_gives_no_address_again`, `crates/wallet/tests/trading/addresses.rs::a_watch_only_wallet_of_the_last_release_needs_no_resumption_unless_it_began_with_a_past`, `crates/wallet/tests/trading/upgrading.rs::journals_and_backups_open_whole_and_go_on_trading`
- **Found by:** a model that reviewed a fix

A copy that had given out one address under 0.6.0 counted as [resumed](first-lap-restore-repeats-invoice.md), and so went on among the original's open invoices. A restore of 0.2.0 did not count as a copy at all.

**Fix.** Every restored or copied wallet asks once where to resume, whichever release made it. Only a watch-only wallet that began with no past is exempt, as a new one is.
