# carried-delegation-strands-last-release: a stranger makes hosts pass on a delegation with no approvals

- **State:** fixed
- **Test:** `crates/node/src/services/roster/book.rs::a_host_with_roots_takes_no_unapproved_copy_of_its_files_delegation_from_a_peer`
- **Found by:** a model that tried to break a fix

No release had it. Hosts with root keys kept any copy of their file's own delegation, and nodes of 0.7.0 then refused all their notices.

**Fix.** Such a host keeps an unapproved copy only from its own disk, where other root keys approved it. It takes none from a peer.
