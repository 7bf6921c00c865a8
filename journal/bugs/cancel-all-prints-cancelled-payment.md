# cancel-all-prints-cancelled-payment: `cancel-all` prints a cancelled payment to be sent again

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/unsynced.rs::a_cancelled_payment_under_an_offer_is_never_printed_and_its_cancellation_is`
- **Found by:** a model that tested orders on the real programs

An offer rested on the change of a payment that was then cancelled and paid anew. A fork removed the cancellation. The command printed the payment as a parent, and the payee was paid twice.

**Cause.** It printed every complete ancestor, whether or not the wallet still sends it.

**Fix.** It prints no ancestor that the wallet has withdrawn. It prints the cancellation that replaces that ancestor instead, before the offer's own, which is of use only if the opening has been mined meanwhile.
