# qr-test-fails-by-chance: the page's test of a payment link read no QR code

- **State:** fixed
- **Test:** `tests/page/shops.js`, "draws a link that a scanner reads, pays it, and shows its label as text"
- **Found by:** a run of all tests on a loaded machine

**Cause.** The browser's driver measures an element, and then cuts that part out of the page. An alarm that comes or goes in between moves the code. The page and the code were right.

With the node paused for 3.3 s every 4.3 s, 10 of 512 scans read nothing. In nine of those the code's place differed before and after the picture. One of 110 failed with no pauses, on busy cores.

**Fix.** The test takes the picture again if the page changed while it was taken. It never repeats a scan that reads nothing. With the same pauses, all of 656 scans passed.
