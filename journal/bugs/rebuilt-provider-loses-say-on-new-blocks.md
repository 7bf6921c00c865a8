# rebuilt-provider-loses-say-on-new-blocks: A provider that was excused loses its say on new blocks once its index is back

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/rebuilding.rs::a_provider_without_its_index_keeps_its_say_on_new_blocks`
- **Found by:** a model that tried to break a fix; no release had it

An excused honest provider had its index again, and was slow over the old blocks. Two liars hid a deposit in the newest block meanwhile.

**Cause.** Nothing waited for a provider while it revisited old blocks.

**Fix.** [No provider is excused any more](rebuilding-provider-lets-liars-hide.md).
