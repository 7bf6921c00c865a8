# ordinary-payee-lists-are-refused: `send-many` refuses lists as spreadsheets save them

- **State:** open
- **Test:** `tests/open-bugs/ordinary-payee-lists-are-refused.py`
- **Found by:** a model that read public reports

No fix has been tried.

- **Promise:** The command's help takes a file "such as a CSV". `docs/shops.md` describes only two columns, so the first form below goes beyond it.
- **Steps:** Preview two payments in four forms: with a third column of names, with 0.00005 saved as `5.00E-05`, with every cell quoted and the last one empty, and in Windows-1252 with an accent in the heading.
- **Got:** All four are refused, and nothing is misread. The empty cell gives `"\"0.015\"," is not an amount of coin`, which does not name the cause. The accent is in a line that would be skipped.
- **How often:** 3 of 3. The control passes.
- **Cause:** `crates/wallet/src/payees.rs:35` takes all the rest of a line as the amount, `crates/wallet/src/typed.rs:57` takes no exponent, and `src/trade/send.rs:54` decodes strictly.
