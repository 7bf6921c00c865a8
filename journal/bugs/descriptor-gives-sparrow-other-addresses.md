# descriptor-gives-sparrow-other-addresses: Sparrow derives other addresses from Kestrel's descriptors

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/reach.rs::descriptors_name_the_master_key_their_paths_and_their_range`
- **Found by:** a model that checked outside systems

Sparrow puts `/0/*` under whatever key a descriptor has, so a payment to its first address counted nowhere. The case imitates Sparrow from its source. Sparrow was not run.

**Cause.** Each descriptor had its chain's own key.

**Fix.** The wallet saves its two accounts' keys, and writes those with `/0/*`, `/1/*` or `/2/*`. A wallet of an earlier release has only the chains' keys until its first unlock, and a watch-only one has those that it was given.
