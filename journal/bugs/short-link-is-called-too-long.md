# short-link-is-called-too-long: A link's limit of 4,096 bytes is not measured on the link

- **State:** fixed
- **Test:** `crates/wallet/src/intents/link.rs::a_pasted_link_reads_like_a_clean_one`, `a_link_that_could_pay_the_wrong_thing_is_refused`
- **Found by:** a model that tested the wallet

**Cause.** The limit was measured on the link as Kestrel would write it.

**Fix.** A link that is read is measured as it was given.
