# K20: the code for Windows and macOS is untested

- **State:** open
- **Test:** none can run: the tests have only Linux
- **Found by:** a model that read the code

It had never been compiled. `cargo check --no-default-features` for `x86_64-pc-windows-gnu` found one call that exists only on Unix, which is mended. It now passes there and for `aarch64-apple-darwin`, the latter without its C libraries. Neither has been linked or run.

On Windows an unreadable page ends the process, and used to end every later start too. Each start there now reads its files through, as a restart after such a page does on Unix, and so meets the page as damage. That costs one pass over the tables, and has not been run.
