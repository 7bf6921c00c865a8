# false-commitment-holds-long-search: a silent provider with a false commitment holds a restore's base coin

- **State:** open
- **Test:** `crates/wallet/tests/trading/figures/unhelpful.rs::a_false_commitment_holds_no_search_of_over_1_024_blocks`
- **Found by:** a model, while it designed the commitment

A provider answers no wallet, and signs a commitment that no other can open, or none. A wallet then reads whole blocks, but at most 1,024. A longer search gives no base-coin total and no CSV until the maintainer drops that provider.
No figure is wrong. A wallet that has missed those blocks [gives its KST](silent-liar-holds-restored-tokens.md), unless most providers sign that same commitment, or it has tokens on a far key that may not count.

[The journal](../unhelpful-providers.md#a-commitment-of-its-own-or-none) has the ways out, and what each gives up.
