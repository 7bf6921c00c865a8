# K20: nothing has run on a real Windows or on macOS

- **State:** open
- **Test:** none can run: the tests have only Linux
- **Found by:** a model that read the code

The code for these systems had never been compiled. Now the Windows build passes the crates' tests and the main job under Wine, and the macOS build compiles and links.
[Platforms](../../docs/reference/platforms.md) says what that shows and what it leaves out.

On Windows an unreadable page ended the process, and every later start too. Each start there now reads its files through, as a restart after such a page does on Unix, and so meets the page as damage.
That pass has run under Wine, but never over a bad page.

A node that meets such a page there now starts a successor as it ends. `an_unreadable_page_starts_one_successor_unless_the_program_is_stopping` shows that under Wine, with an exception that the test raises itself. No whole node has been through it.

No expected failure can exist here. Such a test shows a known wrong behaviour, and this bug is that nobody knows the behaviour.
It ends when the tests have passed on both systems.
