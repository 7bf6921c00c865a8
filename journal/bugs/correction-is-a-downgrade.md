# correction-is-a-downgrade: the Debian package of a correction at a lower block has a lower version than the false release

- **State:** fixed
- **Test:** `tests/operator/downloads.rs::a_correction_is_a_later_release_than_any_snapshot_that_it_revokes`
- **Found by:** a model that numbered the releases

The package's version ended in the snapshot's height alone. It is now [the release's number](../../docs/operate/releases.md), in which the count of revoked pins comes first.
