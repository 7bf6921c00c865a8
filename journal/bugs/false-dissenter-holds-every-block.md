# false-dissenter-holds-every-block: one provider that dissents from every block keeps all nodes a block behind

- **State:** open
- **Test:** `lab/model/tests/bad_days.rs::a_provider_that_dissents_from_every_block_soon_delays_none`
- **Found by:** a model that measured bad days

Each dissent is weighed afresh, however many of that provider's earlier ones the chain has belied. No figure is wrong. The provider's own statements could serve as the evidence that discounts it.
