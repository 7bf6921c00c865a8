# gather-hides-differing-signature: `snapshot gather` says that a release can ship, though given a provider's objection

- **State:** fixed
- **Test:** `tests/snapshot.rs::gather_drops_the_signature_of_a_provider_that_has_signed_a_rival_since`
- **Found by:** a model that tested the operators' tools

**Cause.** A provider whose signature was in the network file counted as signed before the new signatures were read.

**Fix.** A signature of another snapshot at the pinned height takes that provider's signature out of the file, so a later `gather` and the release script fail too. A signature of a revoked pin or of another height may be a quoted mail, and does not.
