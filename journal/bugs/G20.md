# G20: a paid list stays in its form

- **State:** fixed
- **Test:** `tests/page/shops.js::gives a receipt for all of a long list, and empties the form`
- **Found by:** a model that tested the page

A second preview paid everyone again. **Fix.** The form is emptied once the order is placed, as Send's is.
