# demo-sale-finds-no-bid: a sale in the demo now and then finds no bid to take

- **State:** open
- **Test:** none that is expected to fail; the page's journey meets it by chance
- **Found by:** a model that fixed the page

7 of 192 sales got `no_match` at a new preview, and nothing was signed. The cause is not traced. A lasting bid in the page's tests hid it, and was taken out again.
