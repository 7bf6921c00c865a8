# fresh-comes-round: the 501st fresh address is silently the first

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/addresses.rs::no_address_comes_again_however_it_is_paid`, since [no address is given twice](../one-payer-per-address.md) any more
- **Found by:** a model that tested the release as a user

A shop would credit the wrong customer. The wallet now [skips unpaid addresses, says when one is reused, and refuses when none is left](../counted-keys.md#fresh-addresses).
