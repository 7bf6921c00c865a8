# locked-upgrade-exports-old-descriptors: until its first unlock, an upgraded wallet exports descriptors that Sparrow misreads

- **State:** open
- **Test:** `tests/open-bugs/locked-upgrade-exports-old-descriptors.py`
- **Found by:** a model that tested the operators' tools

This is what is left of [descriptor-gives-sparrow-other-addresses](descriptor-gives-sparrow-other-addresses.md). Earlier releases saved only the chains' keys, and the accounts' keys need the seed.

No fix has been tried. The command and the page could refuse until the wallet has been unlocked. Emptying `descriptors` in `GET /v1/wallet` would break programs that know a wallet by that field, as the page does.
