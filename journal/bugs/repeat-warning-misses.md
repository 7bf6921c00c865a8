# repeat-warning-misses: a repeated payment gets no warning after one in capitals, or after another amount

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/payments.rs::a_list_is_called_a_repeat_though_it_was_paid_in_capitals_and_another_amount_has_followed`
- **Found by:** a model that tested the clients

The preview of a link had no warning if its address had been paid in capitals, as scanners give it. That of a list had none for a payee who had got another amount since.

**Cause.** The history keeps an address as it was typed, and it was compared as text. The search also stopped at an address's newest payment.

**Fix.** The search is for an address and an amount together, and ignores case.

**Cost.** The preview of a new amount reads every single payment to that address.
