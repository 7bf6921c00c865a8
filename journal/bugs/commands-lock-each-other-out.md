# commands-lock-each-other-out: one command locks the wallet under another

- **State:** fixed
- **Test:** `tests/market/seeds.rs::a_command_ends_only_its_own_unlocking`
- **Found by:** a model that tested the API

The command that ended first locked the wallet for both. Each now holds an unlocking of its own, and the wallet locks when the last one ends.

The case that first showed it passes, with its trigger and without.
