# short-link-is-called-too-long: A link's limit of 4,096 bytes is not measured on the link

- **State:** open
- **Test:** `tests/open-bugs/short-link-is-called-too-long.py`
- **Found by:** a model that tested the wallet

No fix has been tried.

- **Promise:** H9.
- **Steps:** Preview a payment to a link of 1,454 bytes with an unescaped Chinese message, and to one of 6,076 bytes with a long `lightning` parameter.
- **Got:** The first is refused as "over the limit of 4096 bytes", and the second is taken.
- **How often:** 3 of 3. Links with an ASCII message are judged rightly.
- **Cause:** `crates/wallet/src/link.rs:58` measures the link that it has rebuilt.
