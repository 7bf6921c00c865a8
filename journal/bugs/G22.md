# G22: Receive shows an address that has been labelled and paid

- **State:** fixed
- **Test:** `tests/page/shops.js::shows no address that has been given a payer's label`
- **Found by:** a model that tested the page

**Cause.** The page kept the first answer until a reload. **Fix.** It asks again at each visit, and every 2 s while the addresses are in sight.
