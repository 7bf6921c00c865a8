# almost-lapsed-liar-holds-search: a silent provider that was always about to lapse held a search for ever

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/liars.rs::a_silent_provider_that_is_always_about_to_lapse_holds_no_search`
- **Found by:** a model that read the code; it has not been shown on real nodes

A provider answered no wallet and signed no commitment. It also said that it lacked the node's block, and took that back for an instant every 30 s. A restore then gave no balance, and other wallets' base-coin totals stayed at an old block. No figure was wrong.

**The cause.** A wallet read no whole blocks for a provider that seemed stuck, since that one would lapse within 45 s. But each instant in which it kept up began those 45 s again. In the rule tests' bench such a liar did not lapse in 15 minutes.

**The fix.** A provider that seems stuck gets two more minutes of the node's time online, and then whole blocks stand in for it too. One that is really stuck has lapsed by then.

Letting it lapse instead would take the say of an honest provider whose full node keeps falling behind. Statements that are almost too old don't work as this lie did, because a silent provider's lapse is timed from its last statement.
