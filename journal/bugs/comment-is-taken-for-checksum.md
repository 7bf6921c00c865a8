# comment-is-taken-for-checksum: A `#` note after a descriptor is taken for its checksum

- **State:** open
- **Test:** `tests/open-bugs/comment-is-taken-for-checksum.py`
- **Found by:** a model that checked outside systems

No fix has been tried.

- **Promise:** docs/outside-signers.md:25-26: descriptors may stand among notes, and a checksum is checked only if it is there.
- **Steps:** Save the five descriptors without checksums, each under a line such as `# Tokens`. Run `kestrel wallet watch`.
- **Got:** "descriptor 1 does not match its checksum, so it is mistyped or cut short". Notes without `#` work.
- **How often:** 3 of 3 on 9d3468a4; the control passed.
- **Cause:** crates/wallet/src/descriptor.rs:49 joins the lines, so line 112 finds the next note's `#` straight after the bracket.
