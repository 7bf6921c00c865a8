# fork-gives-deposit-to-next-payer: a deposit that a fork had delayed got the next payer's label

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/addresses.rs::no_address_comes_again_however_it_is_paid`, since [no address is given twice](../one-payer-per-address.md) any more
- **Found by:** a model that tried to break a fix

A fork put Ann's first payment behind her second. Her address went to Bob when the second was final, and the first then had his label.

**Cause.** The wallet checked only the payment that it had seen last.

**Fix.** An address is not reused while any mined payment to it is not final.
