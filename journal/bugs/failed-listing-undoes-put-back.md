# failed-listing-undoes-put-back: one failed listing after a put-back makes the next start refuse the wallet

- **State:** fixed
- **Test:** `crates/store/tests/journal_put_back.rs::no_single_fault_in_the_first_write_undoes_the_choice`
- **Found by:** a model that tested the operators' tools

One read error in the first write after a put-back made the next start refuse the wallet, with "two journals".

**Cause.** The marker became an original although the other journal had not been set aside.

**Fix.** No write moves the marker until the orphans are gone, and each write tries that again.
