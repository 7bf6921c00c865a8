# retried-command-has-no-key: a command whose key's coin was taken ordered again with no key

- **State:** fixed
- **Test:** `tests/market/slips.rs::a_command_whose_keys_coin_was_taken_still_prints_a_key_for_its_lost_reply`
- **Found by:** a model that tested the commands and the page

If that reply was lost, the order had no safe repeat.

**Cause.** The command dropped a refused key in order to go on with other coins.

**Fix.** It takes the key of a new preview, and keeps the terms that were agreed.

**Cost.** It gives up with the refusal after 100 such keys, or after four replies of `changed`.
