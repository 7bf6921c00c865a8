# provider-that-goes-back-drops-endings: a provider that went back to 0.5.0 lost the endings that it held

- **State:** fixed
- **Test:** none, since the fix is a step in the changelog
- **Found by:** a model that tested the operators' tools

The manual lets a provider go back unless the changelog says that the earlier release can't read what the new one stores. The changelog said that only of wallets.

**Cause.** The fix of [moved-endings-are-lost](moved-endings-are-lost.md) moves the endings into files that 0.5.0 does not read.

**Fix.** The changelog says so, and to copy the files first.
