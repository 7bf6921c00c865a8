# words-backup-omits-extension: the words are called enough for a wallet that also needs its extension

- **State:** fixed
- **Test:** `tests/market/seeds.rs::words_that_need_an_extension_say_so_and_are_not_restored_without_it`
- **Found by:** a model that tested the operators' tools

The words came with no sign that the wallet had an extension. The API now gives `has_extension`, and the command and the page say that the words are not enough. A saved copy of that output is refused without an extension.

The case that first showed it passes, with its trigger and without.
