# yes-refuses-to-raise-stale-ask: `--yes` refuses to raise an ask that the market has left behind

- **State:** fixed
- **Test:** `tests/market/easing.rs::a_script_may_raise_an_ask_that_stays_far_under_the_market`
- **Found by:** a model that tested the clients on the real programs

The market tripled. `offer change --rate-only --yes` to nearly twice the old ask was refused as far from the market, and the tokens sold at the old price.

**Cause.** The preview set `far_price` for quotes that back off too.

**Fix.** [One decision](../backing-off.md) says what of a change backs off, and only the rest can set `far_price`. The warning stays.
