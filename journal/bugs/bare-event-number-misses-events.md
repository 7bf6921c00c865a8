# bare-event-number-misses-events: A client that resumes by number misses a disk image's payments

- **State:** open
- **Test:** `tests/open-bugs/bare-event-number-misses-events.py`
- **Found by:** a model that followed up leads

No fix has been tried.

- **Promise:** A19. docs/api.md states the limit.
- **Steps:** A client reads the events of two quotes. Put back an older image, make payments until it reaches that event number, and read its history. The client resumes with its number.
- **Got:** The stream opens with 200, and has no event for any of those payments.
- **How often:** 3 of 3. A cursor gets `events_expired`.
- **Cause:** `crates/wallet/src/events.rs:126` has only the number to go by.
