# link-with-open-amount-is-refused: A link with an empty or zero amount can't be paid

- **State:** open
- **Test:** `tests/open-bugs/link-with-open-amount-is-refused.py`
- **Found by:** a model that checked outside systems

No fix has been tried.

- **Promise:** docs/shops.md:62: links follow BIP21, whose grammar allows both. Litecoin Core's wallet passes over an empty amount.
- **Steps:** Run `kestrel send 'litecoin:ADDRESS?amount=&label=Tips' 0.1`, and the same with `amount=0`.
- **Got:** "a link's amount has only digits and a decimal point", and "an amount must be more than zero", although the payer gave 0.1.
- **How often:** 3 of 3 on 9d3468a4; the control passed.
- **Cause:** crates/wallet/src/link.rs:121 refuses the empty amount, and line 45 the zero. A unit test asks for the second refusal.
