# mistyped-revocation-succeeds: `snapshot revoke` reports success for a mistyped pin

- **State:** fixed
- **Test:** `tests/snapshot.rs::revoke_refuses_a_mistyped_pin_and_says_which_release_stays_pinned`
- **Found by:** a model that followed the manual as a maintainer

With one wrong digit in `--pin`, the command said "Revoked", and the network file still pinned the false release with all its signatures.

**Fix.** The command refuses a near copy of the pinned pin, and names any release that stays pinned. A network file lists no earlier pins, so a slip in one of those still passes.
