# fee-spike-default-is-refused: beyond 100 units a byte, a default purchase was signed although no mempool took it

- **State:** fixed
- **Test:** `tests/launch/fee_spikes.rs::beyond_the_default_cap_a_preview_names_the_rate_and_yes_signs_no_trade_without_it`
- **Found by:** a model that raised a full node's floor

The wallet pays at most 100 units a virtual byte on the providers' word. When they asked for more, nothing said so, and a default bump was too low as well.

**Fix.** The preview names the providers' rate. If every provider asks for more than the order pays, `--yes` signs no trade unless it is given a rate. A stuck item names the rate for its remedy. [The journal](../fee-spikes.md) says why the cap stays.
