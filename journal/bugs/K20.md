# K20: the code for Windows and macOS is untested

- **State:** open
- **Test:** none can run: the tests have only Linux
- **Found by:** a model that read the code

It had never been compiled. `cargo check --no-default-features` for `x86_64-pc-windows-gnu` found one call that exists only on Unix, which is mended. It now passes there and for `aarch64-apple-darwin`, the latter without its C libraries. Neither has been linked or run.

On Windows an unreadable page ends the process, and used to end every later start too. Each start there now reads its files through, as a restart after such a page does on Unix, and so meets the page as damage. That costs one pass over the tables, and has not been run.

No expected failure can exist here. Such a test shows a known wrong behaviour, and this bug is that nobody knows the behaviour: the code in question is not even compiled on Linux, and a test that fails on purpose would show nothing.
It ends when `./test.sh` has passed on both systems. One gap is known: they have no way to find a node that [could not note its address](full-disk-start-hides-node.md).
