# gather-forgets-objection: `snapshot gather` forgot a provider's objection between runs

- **State:** fixed
- **Test:** `tests/snapshot.rs::gather_drops_the_signature_of_a_provider_that_has_signed_a_rival_since`
- **Found by:** a model that tested the operators' tools

A later reply quoted the provider's first signature, and the release was called ready to ship. A quoted signature of the maintainer's own earlier build, with other undo steps, also read as an objection.

**Cause.** Only one run's texts were compared, and only by their pins.

**Fix.** Objections are saved beside the network file. An earlier pin of that file is none if the provider has signed the same block and ledger hash under the new pin.

**Cost.** The maintainer must delete an objection that its provider has taken back.
