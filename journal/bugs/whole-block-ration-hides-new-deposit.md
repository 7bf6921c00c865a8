# whole-block-ration-hides-new-deposit: After 16 whole blocks, liars can hide a deposit in the newest block

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/short_gaps.rs::a_provider_that_is_never_searched_keeps_its_say_on_the_newest_blocks`
- **Found by:** a model that tried to break a fix; no release had it

The only honest provider was too busy for searches. Once the wallet had read 16 blocks whole for it, two liars hid a deposit, and the total was 0 for 5,000.

**Cause.** The wallet excused a provider that had used up a ration of whole blocks.

**Fix.** The ration is gone, and no provider is excused in a search of up to 1,024 blocks.

**Cost.** A liar can again [have each new block read whole](silent-provider-costs-whole-blocks.md).
