# mistyped-earlier-pin-reads-revoked: `snapshot revoke` reports success for a mistyped earlier pin

- **State:** open
- **Test:** `tests/open-bugs/mistyped-earlier-pin-reads-revoked.py`
- **Found by:** a model that tested the operators' tools

No fix has been tried.

- **Promise:** O35. The journal knows it as mistyped-revocation-succeeds, which had only been read.
- **Steps:** Release blocks 600 and 700. Revoke the first with its pin's last digit wrong.
- **Got:** "Revoked ..." and exit 0. The release is not revoked.
- **How often:** 2 of 2. The right pin works.
- **Cause:** src/snapshot/mod.rs, `revoke`, compares only with the present pin. The file lists no earlier ones, and pins have no checksum.
