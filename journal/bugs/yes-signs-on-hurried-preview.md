# yes-signs-on-hurried-preview: `--yes` signed at a far price although its preview lacked the recent swaps

- **State:** fixed in part
- **Test:** `crates/market/tests/market/trading/waits.rs::a_preview_that_leaves_the_honest_provider_behind_is_provisional_and_its_repeat_waits` and `tests/market/slips.rs::yes_repeats_a_provisional_preview_and_signs_nothing_on_one`
- **Found by:** a model that read the code

A node that lacks the recent blocks asks the providers for their swaps, and waits 250 ms once most have replied. If most hid or refused the swaps and the honest one was slower, the preview only printed a warning. With `--yes` nobody reads that.

**Fix.** Such a preview is `provisional`, and later ones at that block wait for the poll's end. `--yes` repeats a provisional preview, and refuses the order if three repeats are provisional too.

**What was not chosen.** Without the 250 ms, one slow provider would hold up every first preview for 2 or 3 s. Refusing whenever no provider names a swap would stop every script after a release, since providers that started from it lack those blocks too. The book is then the only check, and the preview says so.
