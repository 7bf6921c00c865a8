# mistyped-earlier-pin-reads-revoked: `snapshot revoke` reports success for a mistyped earlier pin

- **State:** fixed
- **Test:** `tests/snapshot.rs::revoke_takes_an_earlier_pin_only_as_it_was_pinned`
- **Found by:** a model that tested the operators' tools

**Cause.** `revoke` compared a pin only with the present one. The network file lists no earlier ones, and a pin has no checksum.

**Fix.** `snapshot build` lists each pin in `FILE.pins`, and `revoke` refuses any other. `--unlisted` takes a pin from before that list, unless it is nearly a listed one. A list in the network file would have needed a new version of it, which every node reads.
