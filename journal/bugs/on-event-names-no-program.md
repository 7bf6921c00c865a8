# on-event-names-no-program: a mistyped `on_event` loses every notice

- **State:** fixed
- **Test:** `crates/os/src/file.rs::a_program_is_found_by_its_name_or_path_and_nothing_else_is`, `tests/operator/main.rs::a_flag_beats_the_environment_which_beats_the_file`
- **Found by:** a model that tested the news. No release had it

The node started, and logged a failure at each notice. It never tries one again.

**Fix.** The node refuses to start unless the setting names a file that can be run, by its path or in `PATH`. A program that is removed later still shows only in the log.
