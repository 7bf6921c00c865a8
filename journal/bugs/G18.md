# G18: a passphrase for a restore is ignored, and a search from the future does nothing

- **State:** fixed
- **Test:** `crates/provider/tests/together/keys.rs::a_passphrase_that_would_go_unused_and_a_search_from_the_future_are_refused`
- **Found by:** a model that tested the page

A backup with no passphrase was restored unencrypted although one was typed, and a rescan from past the tip answered 200. Both are now refused.
