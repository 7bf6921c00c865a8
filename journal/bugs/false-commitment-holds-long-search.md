# false-commitment-holds-long-search: a silent provider with a false commitment holds a long search

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/liars.rs::a_silent_provider_that_returns_with_a_false_commitment_holds_no_total`
- **Found by:** a model, while it designed the commitment

A provider answers no wallet, and signs a commitment that no other can open. No figure is wrong, and the wallet signs, but its figures wait:

| The search of over 1,024 blocks | The wait ends |
|---|---|
| Is a restore, a rescan or a long absence | Once every block has been read whole, which takes a day or more for two years. A restore's KST waits too |
| Is on a metered line, or goes back for a provider that has joined or returned | When the provider answers, or the maintainer drops it |

**The first fix.** [Hearings](../hearings.md) convict a provider that defends its false index.

**What failed.** A provider that owed a step for a minute was excused too. That ended this wait, and [gave wrong totals](long-search-can-excuse-honest-provider.md).
A node gets the same bytes from one silent liar beside honest providers as from one honest provider that can't be called beside liars. Only the blocks tell the two apart, and the difference may be in any one of them.

**Cures that were weighed and not built.** Monitors could hold the hearing. Or, as a second reader proposed, heartbeats could carry a hash of the index for each 1,024 blocks, so that one range convicts a provider that can't be called.
Either would pass this bug's test, and neither would bound a liar. It would sign no commitment instead, as an honest provider does while it rebuilds, and hold the search just as long. Against that, [no rule can bound both the time and the bytes](../hearings.md#why-no-rule-meets-the-aim).

**Fix.** With [one search of tables](../search-by-tables.md), a false index that opens is searched beside the true one, and holds nothing. One that does not open holds a long search until two monitors report it, which takes 45 s. They can make the call that a wallet can't judge. No block is read whole.
