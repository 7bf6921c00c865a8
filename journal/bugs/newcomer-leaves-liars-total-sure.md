# newcomer-leaves-liars-total-sure: a liars' total stays sure after an honest provider joins

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/newcomers.rs::what_liars_vouched_for_is_not_sure_beside_a_newcomer_that_is_down_or_pruned`
- **Found by:** a model that tried to break a fix

Two providers, the whole roster, hid a deposit. The maintainer added an honest one. While that was down or pruned, the total stayed wrong, and `kestrel balance` said that the monitors or the release vouched for it. Nobody did.

**Cause.** A join lowered the newcomer's cursor and not the saved sure height. That [was chosen](../last-sure-block.md#the-second-step), but promise 1 has no such limit. The command and the page named a voucher whenever a provider was unheard.

**Fix.** `Search::start_again` takes back the sure height and the blocks before the genesis, for a join as for a withdrawn pin. The newcomer's root or the monitors' restores them.
The command and the page name no voucher, since the provider may also be proved to lie, or the wallet may have read the blocks.

**Cost.** If a provider joins that lacks old blocks, and there are no monitors, totals stay at each wallet's first block. `found` and signing go on.
