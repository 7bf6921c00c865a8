# doubted-ledger-gives-last-verified: a node that is held for its entries gives them as `last_verified`

- **State:** fixed
- **Test:** `crates/provider/tests/together/release/corrections.rs::a_ledger_from_an_unsigned_or_revoked_release_is_rebuilt_from_the_genesis`
- **Found by:** a model that tested the cross-check

Providers now [sign a release before it ships](../signed-releases.md), and the tests above check that. The rest of this page describes the design before it.

A node on a release with a wrong entry refused to confirm, but its refusal had the wrong balance under `last_verified`, tagged with a block.

**Cause.** The hold changed only the reply's state.

**Fix.** `last_verified` is null while the entries are in doubt.

**The cost.** A new node gives no such figures until a provider has vouched for its release.
