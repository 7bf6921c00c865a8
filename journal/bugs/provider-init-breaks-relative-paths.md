# provider-init-breaks-relative-paths: a second `provider init` corrupts relative paths, and drops comments and `network`

- **State:** fixed
- **Test:** `tests/operator/init.rs::a_second_init_changes_only_what_it_is_given`
- **Found by:** a model that tested the operators' tools

`init` read the whole settings file, resolved its paths and wrote everything back.

It now edits only the keys that it is given, with `toml_edit`.

The case that first showed it passes, with its trigger and without.
