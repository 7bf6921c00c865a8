# frozen-archive-stops-wallet-beside-pruned: Beside pruned providers, a frozen unpruned one leaves a wallet unable to sign

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/pruned.rs::a_frozen_provider_beside_pruned_ones_leaves_no_gap_and_exposes_nobody`
- **Found by:** a model that tested the core

Two providers were pruned, and the third had the older blocks and had frozen. Returning wallets opened a false gap, and some then stayed in a rescan until a restart.

**Cause.** Until the node found the provider stuck, its listings fell short and counted as failures, so the wallet wrote its blocks off. When it then proved a payment there, the pruned providers counted as having hidden it, and no longer moved the search.

**Fix.** No block is lost while a provider that the figures wait for may have it. A provider that lacked a block has hidden nothing in it.

**Cost.** If most providers are pruned and a heard one is silent, a gap opens only after two minutes. The wallet does not sign meanwhile.
