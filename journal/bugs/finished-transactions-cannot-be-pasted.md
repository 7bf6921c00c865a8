# finished-transactions-cannot-be-pasted: Two finished transactions in one text are not found. So is one inside a full node's JSON

- **State:** open
- **Test:** `tests/open-bugs/finished-transactions-cannot-be-pasted.py`
- **Found by:** a model that checked outside systems

No fix has been tried.

- **Promise:** docs/outside-signers.md:82: the node takes a finished transaction in hex. An offer's parts are submitted together.
- **Steps:** Make an offer in a watch-only wallet. Sign and finish both parts, and put their hex on two lines of one file. Run `kestrel psbt submit`.
- **Got:** "there is none in this text". The same two lines work as two files.
- **How often:** 3 of 3 on 9d3468a4; the control passed.
- **Cause:** crates/wallet/src/outside/text.rs:24 joins the lines, and line 31 parts transactions only at commas. By the code, the JSON of `finalizepsbt` fails there too.
