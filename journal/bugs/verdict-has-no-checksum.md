# verdict-has-no-checksum: a damaged verdict stops a sound node, or lets a false release run

- **State:** fixed
- **Test:** `crates/provider/tests/together/release/audits.rs::a_damaged_verdict_is_reached_anew`
- **Found by:** a model that read the code

`audit-PIN.verdict` held a bare pin. One changed digit made a true release false for good, and a file that could not be read or parsed counted as no verdict.

The file now has a checksum. A damaged one makes the node reproduce the release again, and an error of the disk stops the start. Files without the checksum are still read.
