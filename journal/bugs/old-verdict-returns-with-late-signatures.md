# old-verdict-returns-with-late-signatures: A true release is called false again if its signatures come late

- **State:** fixed
- **Test:** `crates/provider/tests/together/release/audits.rs::nor_does_it_once_that_release_has_waited_for_its_signatures`
- **Found by:** a model that tested upgrades

**Cause.** A verdict of 0.2.0 is read against its snapshot, which a start had put into quarantine.

**Fix.** The snapshot is looked for there too.
