# watch-only-desk-misses-deposits-silently: a watch-only desk that is set up again misses every deposit

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/feed.rs::a_watcher_that_was_given_no_deposit_addresses_vouches_for_nothing`
- **Found by:** a model that tested 0.7.0

A node that was made from `kestrel signer descriptors` had an empty feed, with a `final_to` and no `incomplete`.

**Cause.** The feed took it that descriptors always have the number of deposit addresses. A signer's don't.

**Fix.** A watch-only wallet without deposit addresses says that its feed is incomplete, as a restored one does.
