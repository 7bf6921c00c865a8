# G17: words under a title are refused with the wrong cause

- **State:** fixed
- **Test:** `crates/wallet/tests/words.rs::words_on_one_line_or_in_one_column_are_read`
- **Found by:** a model that tested the page

The title was read as the first word. The reader of [saved-words-restore-another-wallet](saved-words-restore-another-wallet.md) tells titles from words.
