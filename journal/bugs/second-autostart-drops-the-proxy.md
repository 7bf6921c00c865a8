# second-autostart-drops-the-proxy: a second `autostart on` dropped the settings file, and its proxy

- **State:** fixed
- **Test:** `tests/operator/installed.rs::a_second_autostart_keeps_the_settings_file_of_the_first`
- **Found by:** a model that tested the operators' tools

After `KESTREL_CONFIG=tor.toml kestrel autostart on`, a plain `autostart on` wrote the entry anew without `--config`. The next login called providers directly.

The command now reads its own entry back as words, and keeps the file that it names.
