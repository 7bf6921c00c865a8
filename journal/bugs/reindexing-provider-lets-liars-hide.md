# reindexing-provider-lets-liars-hide: liars hide a deposit beside an honest provider that is heard

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/monitored.rs::liars_hide_nothing_beside_an_honest_provider_that_cannot_open_the_root_that_it_has_lost`
- **Found by:** a model that tested 0.7.0

The honest provider came back without its index, while two liars changed to a false root. It could not open the root that it had signed before, so truthful monitors called it unproved. A wallet then gave 0 for 5 coin.

**Cause.** That verdict ended the provider's say, and had its missing blocks count as pruned. It is no proof of a lie.

**Fix.** A provider that is heard keeps its say on the total until the monitors' own root has been searched in its place. The verdict ends only the wait of signing and of `found`.
