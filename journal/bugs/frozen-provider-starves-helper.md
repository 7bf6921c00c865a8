# frozen-provider-starves-helper: A frozen provider keeps the helper from answering for a silent one

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/unhelpful.rs::a_frozen_provider_does_not_keep_the_helper_from_a_silent_one`
- **Found by:** a model that tested the core

One provider had long been frozen, and another answered no lookup. Four nodes each waited 45 s for their totals, where a helper takes 1 s.

**Cause.** The stand-in served the witness that was furthest behind, even if it could do nothing for that one.
The finder's script later passed for another reason. It silenced the second provider by a hang in `estimatesmartfee`, and a lookup now waits only 4 s for the fee rate.

**Fix.** The stand-in serves only a provider that holds the figures back, and that has a commitment to open or a block to read.
