# sheets-lose-a-withdrawal: a data folder that is put back lists a quote that was withdrawn with the providers in reach

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/restarts.rs::a_folder_that_is_put_back_lists_no_quote_that_was_withdrawn_or_changed_since`, `tests/market/providers.rs::a_disk_image_that_is_put_back_lists_no_withdrawn_quote`
- **Found by:** a model that judged the changed checks, and one that fixed the market

The revision of a maker's quotes travelled in its sheets, and providers kept the last sheet on each output in memory. That lost a withdrawal in six ways:

- The wallet was locked, and could sign no sheet.
- The providers restarted, or needed the slot.
- The provider that had the sheet took over 3 s to answer.
- A fill spent the sheet's output, so the old folder asked about another.
- A still older folder posted a quote, whose sheet replaced the withdrawal's.
- The old folder's node heard of the withdrawal, and failed to save that once.

The revision has now left the sheets. A maker gives each provider a stamp, signed by a key that follows from the wallet's extended public keys, and so needs no passphrase and no output. Providers keep the highest
stamp for each key on disk. The maker asks until each has answered, and an answer counts however late it is. A withdrawal's reply waits until most providers have it.

A withdrawal that is signed ahead lost. A sheet expires after 12 blocks and stands on an output, and one signature would cover only one withdrawal.

The costs:

- Each change of a quote is one call to every provider, and a synced write there, which calls that wait together share.
- A start with a provider down pauses quotes for 3 s. A withdrawal's reply takes up to 3 s longer if most providers are slow.
- Whoever has all of a wallet's descriptors can end its quotes, or raise the revision so far that no older folder is noticed. They can sign no swap.

What is left is [put-back-folder-forgets-a-silent-withdrawal](put-back-folder-forgets-a-silent-withdrawal.md).

Revisions and stamps have since been removed. [A restart pauses quotes](../paused-quotes.md), so no folder lists one by itself.
