# G2: closing the dialog hid an order that went on, so a second try bought twice

- **State:** fixed
- **Test:** `tests/page/consent.js`, "names an order whose dialog was closed, and takes no other until it has ended", `tests/market/limits.rs::a_preview_warns_of_an_order_that_is_under_way`
- **Found by:** a model that tested the page

With the best maker paused, an order works for many seconds. The dialog was its only trace, and a market order goes on without its client so that no
swap is left half done. A trader who closed the dialog ordered again, and both filled.

Every view now names the tab's orders that await a reply, and the tab previews no other until they have one. Cancelling, changing and withdrawing are
still allowed. A reload, a second tab or Ctrl-C in a command loses that knowledge, so the node also puts a warning first in any market preview that is
made while an order is at work. It does not refuse, since programs place orders side by side.

A dialog that can't be closed was the other choice. Browsers close one on a second Escape whatever the page asks, and it would keep a maker from
withdrawing its quotes.

The steps were rerun with a paused maker. The banner showed, and after a reload the next preview had the warning.
