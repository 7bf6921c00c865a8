# list-drops-decimal-comma: a list of payees read `,5` as 5

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/batches.rs::a_decimal_comma_is_never_taken_for_a_separator`
- **Found by:** a model that tried to lose money with restored and copied wallets

The reader took every comma after the address for a separator, so `ADDRESS;,5` would have paid ten times its amount. A line now has one separator, and a comma that may be either is refused.
