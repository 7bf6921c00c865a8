# slow-provider-signs-short-digest: a slow provider signed a digest that nobody could serve

- **State:** fixed
- **Test:** `crates/provider/tests/together/roots.rs::a_provider_with_a_slow_full_node_signs_the_same_root_as_another`
- **Found by:** a model, from the record of a real run

A provider made its digest from the filters that it could read in 2 s. After a start or a reorganisation, a slow one therefore signed a short digest. Nodes keep a provider's first digest for a block, and nobody could serve this one,
not even its signer, whose next try was whole. So every wallet visited that provider. If it answered no wallet, base-coin totals waited for the next block, or one to two minutes for whole blocks.

A real run of `day-ignoring` on a crowded machine left 65 of 75 totals at a fork for over 70 s. The totals that moved did so only once whole blocks were due. The run kept no statements, so this cause is inferred from that pattern and the code.

A provider now signs a digest only when it is whole, however long that takes.

Roots have since replaced digests. A short root names its first block, its signer can open it, and a longer one follows.
