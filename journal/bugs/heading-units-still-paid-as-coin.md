# heading-units-still-paid-as-coin: heading-units-still-paid-as-coin

- **State:** open
- **Test:** `tests/open-bugs/heading-units-still-paid-as-coin.py`
- **Found by:** a model that tried to break a fix

No fix has been tried.

- **Promise:** H10, and the fix of list-ignores-unit-in-heading.
- **Steps:** `send-many --yes` with the heading `Address,AmountSats` and a line of 25.
- **Got:** 25 coins paid (1 of 1; control passes). Dry runs also give 25 coins under `amountUSD`, `Amount CAD`, `AUD`, `(USDC)`, `(Euro)`, `(milliLTC)`, `(millicoins)`, `Address KST`, and `Amount (KST)` followed by a line `Staff`.
- **Cause:** crates/wallet/src/payees.rs: `read_heading` matches listed whole words, takes spaces for no columns, and each later heading line overwrites `unit`.
- **Also:** the titles `Payroll (JAN)` and `Payouts for Sat` are refused. `ADDR;"",25` (or tab or space for `;`) previews 0.25, and `ADDR,"2"5` previews 25.

