# signer-prints-file-names-escapes: the signer prints a file name's escapes

- **State:** fixed
- **Test:** `tests/launch/outside_signers.rs::kestrel_signs_on_a_machine_with_no_network`
- **Found by:** a tester of 0.7.0

A tampered node named its PSBT's file with escapes, which cleared the true review from the screen.

**Cause.** The line "Wrote NAME" printed the name raw, and so did errors.

**Fixed.** That line quotes the name, and no error of any command has a control character but the line end.
