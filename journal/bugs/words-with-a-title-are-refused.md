# words-with-a-title-are-refused: words after `seed =` or a title, or before a note, are refused with a misleading cause

- **State:** fixed
- **Test:** `crates/wallet/tests/words.rs::a_title_on_the_same_line_and_a_closing_note_are_passed_over`
- **Found by:** a model that tested the release as a user

The reader now passes over such a part if it could belong to the seed only after two slips at once. A last line of 3, 6 or 9 words is never dropped, since it may be the seed's own with one slip,
and the rest would pass the checksum for 1 seed in 16. The refusal names that line. A first rule let a title run on into the seed, and a test of 10,000 seeds caught it.
A backup given as words, and words given as a backup, point to the other way.
