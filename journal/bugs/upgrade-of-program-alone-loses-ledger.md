# upgrade-of-program-alone-loses-ledger: a trader who replaces only the program replays from the genesis

- **State:** fixed
- **Test:** `crates/provider/tests/together/release/signatures.rs::a_trader_who_upgrades_only_the_program_keeps_the_ledger_once_its_release_is_signed`
- **Found by:** a model that followed the upgrade steps with folders of a42652a4

A node that is started without `--network` reads its folder's copy of the network file, which has no signatures. It deleted its ledger and its release, and replayed the whole history,
although every provider had signed that very pin. The tests always gave the upgraded node the signed file.

**Fix.** The node [quarantines that ledger, and gets the signatures from other nodes](../signed-releases.md#a-trader-who-upgrades-only-the-program).
