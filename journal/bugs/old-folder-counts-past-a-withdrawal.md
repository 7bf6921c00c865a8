# old-folder-counts-past-a-withdrawal: a disk image that changes its quotes and restarts never hears of a withdrawal

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/restarts.rs::a_folder_that_is_put_back_lists_no_quote_that_was_withdrawn_or_changed_since`, `tests/market/providers.rs::a_disk_image_that_is_put_back_lists_no_withdrawn_quote`
- **Found by:** a model that judged the changed checks

A revision is only a count. An image could make as many changes as it had lost, and restart before the provider with the withdrawal answered. It then asked with a revision
that was no lower than the provider's, and the withdrawn quote stayed listed.

A wallet that starts with running quotes now saves which providers have not answered, each with the revision at that start. Later runs ask with that revision until the provider answers.
A provider leaves the list before it is given a higher one, so the wallet never takes a stamp of its own for another copy's (`a_quote_survives_changes_and_restarts_while_providers_come_and_go`).

Asking with the last revision that providers confirmed lost. A crash between a call and its answer would have ended the quotes of a folder that was never put back.

The cost is a new record in the wallet's journal. A start with running quotes saves it once, and again as providers answer.

What is left is [put-back-folder-forgets-a-silent-withdrawal](put-back-folder-forgets-a-silent-withdrawal.md).

Revisions and stamps have since been removed. [A restart pauses quotes](../paused-quotes.md), so no folder lists one by itself.
