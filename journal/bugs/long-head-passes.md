# long-head-passes: a request with 70,000 bytes of headers was served, and `/page/%ff` was refused in plain text

- **State:** fixed
- **Test:** `tests/market/limits.rs::a_head_past_the_limit_and_a_path_that_is_no_text_are_refused_as_documented`
- **Found by:** a model that tested the API

The limit of 64 KiB was hyper's on its buffer. Hyper tests that only when a read leaves the head incomplete, so a head that the last read took past
the limit was served. Memory was still bounded. A guard now counts the head itself.

The page's route left a path that is not UTF-8 to axum's own refusal. It now gives `bad_request` in the usual form.
