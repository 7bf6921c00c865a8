# build-deletes-network-draft: `snapshot build --pin-in` destroyed the maintainer's `network.toml.draft`

- **State:** fixed
- **Test:** `tests/snapshot.rs::a_pin_goes_through_a_link_and_spares_the_maintainers_draft`
- **Found by:** a model that tested the operators' tools

The fix of [failed-pin-replaces-snapshot](failed-pin-replaces-snapshot.md) staged the network file under that fixed name. The name is now random.

Every command that writes a network file also replaced a symbolic link, whose target kept the old pin or roster. They now write the target.
