# bare-event-number-misses-events: A client that resumes by number misses a disk image's payments

- **State:** fixed
- **Test:** `tests/market/providers.rs::a_disk_image_resumes_no_stream_after_an_event_that_it_has_lost`
- **Found by:** a model that followed up leads

A disk image was put back, and made payments until it had reached a client's last event number. The client resumed with that number, got 200, and never saw those payments.

**Cause.** Numbers rise by one, so two histories give the same numbers to different events. The request of a client from the lost history is then the same, byte for byte, as that of one from the present history.

**Fix.** A stream resumes only after a cursor, or after 0. Any other number gets `bad_request`, which names the cursor. The node no longer tracks which numbers it has given out.

| Other way | Why not |
|---|---|
| Skip numbers at each start | Numbers are promised to rise by one across restarts |
| Send a client that has only a number all events since the last start | The histories may have parted at any earlier start, and a client that credits each `final` event would credit twice |

**Cost.** A program that resumes by number must pass the `cursor`, as the manual has advised since 0.5.0.
