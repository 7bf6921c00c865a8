# false-commitment-holds-long-search: a silent provider with a false commitment held a restore for ever

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/unhelpful.rs::a_false_commitment_holds_no_search_of_over_1_024_blocks`
- **Found by:** a model, while it designed the commitment

A provider answered no wallet, and signed a commitment that no other could open, or none. A wallet then read whole blocks, but at most 1,024. A longer search gave no base-coin total and no CSV until the maintainer dropped that provider,
and a restored wallet gave no balance at all. No figure was wrong.

The wallet now reads any number of blocks, after two more minutes. That is a bound, and for a long search a poor one: two years take about 300 GB, and a restore's KST waits for them.
[The journal](../unhelpful-providers.md#a-commitment-of-its-own-or-none) has the other ways out, and what each gives up.
