# false-dissenter-holds-every-block: one provider that dissents from every block keeps all nodes a block behind

- **State:** fixed
- **Test:** `lab/model/tests/bad_days.rs::a_provider_that_dissents_from_every_block_soon_delays_none`
- **Found by:** a model that measured bad days

Each dissent was weighed afresh, however many of that provider's earlier ones had been false. No figure was wrong. The provider's own statements now [discount it](../false-dissents.md), also on a node that has just woken.
