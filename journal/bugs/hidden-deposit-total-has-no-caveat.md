# hidden-deposit-total-has-no-caveat: `kestrel balance` gives a liar's total with no warning

- **State:** open
- **Test:** `crates/wallet/tests/trading/figures/totals.rs::no_total_is_wrong_while_the_only_honest_provider_is_unheard`
- **Found by:** a model that followed leads

One provider hid a deposit while the other two were down. After 45 s, `kestrel balance` gave 0 in the words of a sure total.

**Cause.** Only the JSON had `unheard_providers`.

**Fixed in part.** The command and the page call such a total unsure, and say why. The page also puts a badge beside the figure. `src/trade/balance.rs::a_total_is_called_unsure_while_a_provider_is_unheard` and `tests/page/odd-replies.js` cover that.

**What remains.** The total is still given, and can be wrong. That is the first limit of promise 1. It also holds if the only honest provider is stuck, and takes over 45 s for an answer or four minutes in all.

**The argument against a fix.** Take two worlds. In one, a provider is dead, the others are honest, and a block pays the wallet nothing. In the other, the honest provider is cut off, and the others leave a payment out of that block's filter.
Only the whole block tells them apart. The manual promises a total after 45 s in the first world, so the node gives it in the second too, unless it reads every block while any provider is away.

| Cure | Why not |
|---|---|
| No total while any provider is unheard | One dead volunteer ends every wallet's total |
| Whole blocks while any is unheard | One dead volunteer makes every wallet download the chain. Providers can serve a twentieth of the fleet |
| No total while most are unheard | It passes this bug's test, and leaves the bug whenever the liars are most. It takes the total from a node that hears only the one honest provider, which the promise calls enough |
| Ask the monitors | An honest provider that is truly down leaves the liars just as free |

## Second reading

The argument holds while a total is promised after 45 s. Tried: sampling whole blocks, which misses one hidden payment, and checking filters against headers, which commit to none.
Excusing a provider that is heard and signs no index was not justified, and [is gone](rebuilding-provider-lets-liars-hide.md).

**Left to try.** Another reader upheld the argument only for long searches and metered lines. A short search could read whole blocks while most providers are unheard. That breaks no promise, and closes the case as it was found.
It would send the whole fleet to the few providers that are left in an outage, and has not been built or measured.
