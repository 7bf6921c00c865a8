# bare-keys-repeat-reads-key-reused: a bare key's repeat gets `key_reused` for the preview's fee rate

- **State:** fixed
- **Test:** `tests/market/kinds.rs::a_bare_key_shows_its_order_to_the_first_dry_run_whatever_fee_and_limit_that_suggested`
- **Found by:** a model that tested orders on the real programs

A bot ordered with its preview's `fee_rate`, as the manual says. After a lost reply its first dry run got `key_reused`, which means that the order was not placed.

**Cause.** A bare key was saved with a hash of the whole request.

**Fix.** It is saved without the fee rate, as a preview's key is, and for a market order without the limit. A quote's fee settings [are among its terms](quote-key-not-refused.md), so its repeat may leave them out but not name others. A key that an earlier release saved still matches the very request that it was saved with, since a hash does not tell which fee it held.
