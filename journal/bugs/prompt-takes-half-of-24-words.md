# prompt-takes-half-of-24-words: the prompt takes the first 12 of 24 words for the whole seed

- **State:** fixed
- **Test:** `src/trade/secret.rs::words_are_read_up_to_an_empty_line_that_nothing_follows`
- **Found by:** a model that tested the operators' tools

The prompt stopped as soon as the lines so far were a seed, which half of a longer one is 1 time in 16. It now reads up to an empty line that is not in the middle of a paste.

The case that first showed it passes, with its trigger and without.
