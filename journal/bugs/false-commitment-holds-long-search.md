# false-commitment-holds-long-search: a silent provider with a false commitment holds a long search

- **State:** open
- **Test:** `crates/wallet/tests/trading/figures/unhelpful.rs::a_silent_provider_that_returns_with_a_false_commitment_holds_no_total`
- **Found by:** a model, while it designed the commitment

A provider answers no wallet, and signs a commitment that no other can open. No figure is wrong, and the wallet signs, but its figures wait:

| The search of over 1,024 blocks | The wait ends |
|---|---|
| Is a restore, a rescan or a long absence | Once every block has been read whole, which takes a day or more for two years. A restore's KST waits too |
| Is on a metered line, or goes back for a provider that has joined or returned | When the provider answers, or the maintainer drops it |

**Fixed in part.** [Hearings](../hearings.md) convict a provider that defends its false index, and one that signs no index is excused within four minutes.

**What failed.** A provider that owed a step for a minute was excused too. That ended this wait, and [gave wrong totals](long-search-can-excuse-honest-provider.md).
A node gets the same bytes from one silent liar beside honest providers as from one honest provider that can't be called beside liars. Only the blocks tell the two apart, and the difference may be in any one of them.

**What is left to try.** Monitors could hold the hearing, and report a provider that defaults to them. A liar that answers them is convicted, unless it shows them the true commitment, which they can hand to wallets to open.
That needs a new report, and trusts two monitors not to call an honest index undefended.

## Second reading

The argument holds for today's statements, but another cure is untried, and needs no monitor. A provider that can't be called is still heard. Its heartbeats could carry, in turn, a hash of its index for each 1,024 blocks, which is 16 KB for two years.
The wallet would then read one range in which two providers differ, and that convicts one of them. This was tried only on paper.
