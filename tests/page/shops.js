// Payment links, their QR codes, and labels.

import assert from "node:assert/strict";
import { it } from "node:test";
import jsqr from "jsqr";
import { Tab } from "./browser.js";
import { eventually } from "./world.js";

const LABEL = "<b>Ann</b> & Co";

/**
 * The driver measures an element and then cuts that part out of the page. An alarm that comes or goes in
 * between moves the element, so this takes the picture again unless the page has stood still.
 * @param {import("playwright-core").Locator} element
 */
function photograph(element) {
  return eventually(async () => {
    const watch = await element.evaluateHandle((element) => {
      element.scrollIntoView({ block: "center" });
      const seen = { change: false };
      const observer = new MutationObserver(() => (seen.change = true));
      observer.observe(document.body, { subtree: true, childList: true, characterData: true });
      return seen;
    });
    const png = await element.screenshot({ caret: "initial" });
    return (await watch.evaluate((seen) => seen.change)) ? undefined : png;
  });
}

/**
 * What a scanner reads from an element as it is drawn.
 * @param {import("playwright-core").Locator} element
 */
async function scan(element) {
  const png = [...(await photograph(element))];
  const { pixels, width, height } = await element.page().evaluate(async (png) => {
    const image = await createImageBitmap(new Blob([new Uint8Array(png)]));
    const { width, height } = image;
    const canvas = new OffscreenCanvas(width, height).getContext("2d");
    canvas?.drawImage(image, 0, 0);
    return { pixels: canvas?.getImageData(0, 0, width, height).data.join() ?? "", width, height };
  }, png);
  return jsqr.default(Uint8ClampedArray.from(pixels.split(","), Number), width, height)?.data;
}

/**
 * @param {import("./world.js").World} world
 * @param {Promise<import("playwright-core").Browser>} browser
 */
export function shops(world, browser) {
  it("draws a link that a scanner reads, pays it, and shows its label as text", async () => {
    const node = await world.trader("", 2);
    const tab = await Tab.open(await browser, node.link);
    await tab.order("Receive");
    await tab.toggle("Ask for a payment");
    await tab.fill({
      "Amount to ask for (optional)": "7",
      "Message to the payer (optional)": "<i>Order</i> 9",
      "Your own label (optional)": LABEL,
    });
    await tab.press("Make a link");
    const code = tab.page.getByRole("img", { name: "QR code" });
    await code.waitFor();
    // A second click or Enter finds nothing to submit, and a change takes the link away.
    assert.equal(await tab.button("Make a link").count(), 0);
    await tab.box("Your own label (optional)").press("Enter");
    await tab.fill({ "Amount to ask for (optional)": "7" });
    await code.waitFor({ state: "detached" });
    assert.equal((await node.call("/v1/wallet/labels")).labels.length, 1);
    await tab.press("Make a link");
    await tab.page.emulateMedia({ colorScheme: "dark" });
    const link = (await scan(code)) ?? "";
    assert.match(link, /^kestrel:kst1\w+\?amount=7&message=%3Ci%3EOrder/);
    await tab.review("payment-link");

    await tab.order("Send");
    await tab.fill({ To: link });
    await tab.press("Preview");
    await tab.sees("<i>Order</i> 9", tab.dialog);
    await tab.confirm("Payment sent");
    const [{ id, received }] = (await node.call("/v1/wallet/history")).items;
    assert.deepEqual([received[0].tokens, received[0].label], ["7", LABEL]);

    await tab.fill({ To: link });
    await tab.preview();
    await tab.sees(new RegExp(`Item ${id} (has already paid|is not mined yet)`), tab.dialog);
    await tab.press("Close");

    await tab.visit("History");
    await tab.sees("The link said: <i>Order</i> 9", tab.region("History"));
    await tab.press(new RegExp(`#${id}$`));
    await tab.sees(received[0].address, tab.dialog);
    await tab.sees(LABEL, tab.dialog);
    await tab.dialog.getByText("Edit the label").press("Enter");
    await tab.box("Label of this item").selectText();
    await tab.enter("shipped");
    await tab.sees("shipped", tab.dialog);
    await tab.review("labelled-item");
    await tab.press("Close");

    await tab.visit("Wallet");
    const buffer = Buffer.from(await tab.download("Export labels"));
    await tab.fill({ "Address to label": received[0].address });
    await tab.press("Save the label");
    await tab.sees("The label is removed.");
    const file = { name: "labels.jsonl", mimeType: "text/plain", buffer };
    await tab.page.getByLabel("Import a BIP329 file").setInputFiles(file);
    await tab.sees("Imported: 3.");

    await tab.fill({
      Payees: `address\tamount\n${received[0].address}\t2\n${received[0].address}\t3`,
    });
    await node.settled();
    await tab.press("Preview the payments");
    await tab.sees("2 payees", tab.dialog);
    await tab.confirm("Payments sent");
    const [batch] = (await node.call("/v1/wallet/history")).items;
    assert.deepEqual(
      batch.payees.map((/** @type {Payee} */ it) => it.amount),
      ["2", "3"],
    );
    assert.equal((await node.call(`/v1/wallet/history/${id}`)).to_label, LABEL);

    await tab.visit("Trade");
    await tab.order("Receive");
    await tab.toggle("Look up a payment");
    await tab.fill({ "Transaction id, from the payer": "ab".repeat(32) });
    // The demo mines too soon for a real payment to stay unmined.
    await tab.alter("/v1/wallet/unmined", () => ({ unverified: received }));
    await tab.press("Look it up");
    await tab.sees("Unverified.", tab.dialog);
    await tab.sees("As of", tab.dialog);
    await tab.sees(LABEL, tab.dialog);
    await tab.close();
  });

  it("gives a receipt for all of a long list, and empties the form", async () => {
    const [node, payee] = await Promise.all([world.trader("", 2), world.trader("", 1)]);
    const { token_address: to } = await payee.call("/v1/wallet/receive", {});
    await eventually(async () => (await node.call("/v1/wallet/balance")).tokens.spendable >= 90);
    const tab = await Tab.open(await browser, node.link);
    await tab.visit("Wallet");
    await tab.fill({ Payees: `${to},2\n`.repeat(45) });
    await tab.press("Preview the payments");
    await tab.press("Confirm and sign");
    await tab.sees("Payments sent", tab.dialog);
    assert.equal(await tab.page.locator("textarea[name=list]").inputValue(), "");
    await tab.sees(/^−90.KST$/, tab.dialog);
    await tab.close();
  });

  it("gives a restored wallet's new addresses only once it is told where to resume", async () => {
    const node = await world.join();
    await node.call("/v1/wallet/restore", { words: "zoo ".repeat(11) + "wrong", passphrase: "" });
    await eventually(() => node.call("/v1/wallet/balance"));
    await eventually(async () => (await node.call("/v1/wallet")).rescanning_from === null);
    const tab = await Tab.open(await browser, node.link);
    await tab.order("Receive");
    await tab.press("New addresses");
    await tab.sees("was restored or copied");
    await tab.fill({ "First index that no payer was given": "30" });
    await tab.press("Resume from there");
    await eventually(async () => !(await tab.page.getByText("was restored or copied").count()));
    await tab.press("New addresses");
    await tab.sees("Give these to one payer.");
    assert.equal((await node.call("/v1/wallet/receive", { fresh: true })).token_index, 32);
    await tab.close();
  });

  it("shows no address that has been given a payer's label", async () => {
    const node = await world.trader("", 1);
    const tab = await Tab.open(await browser, node.link);
    const usual = async () => (await node.call("/v1/wallet/receive", {})).token_address;
    const first = await usual();
    await tab.order("Receive");
    await tab.sees(first);
    await tab.visit("Wallet");
    await tab.fill({ "Address to label": first, Label: "Ann" });
    await tab.press("Save the label");
    await tab.sees("The label is saved.");
    await tab.visit("Trade");
    await tab.order("Receive");
    const [shown] = await tab.texts(tab.region("Order").getByText(/^kst1/));
    assert.notEqual(shown, first);
    assert.equal(shown, await usual());
    await tab.close();
  });

  it("says what the totals leave out on deposit addresses", async () => {
    const node = await world.trader("", 1);
    await node.call("/v1/wallet/deposits/open", { count: 5 });
    const { customers } = await node.call("/v1/wallet/deposits/addresses", {
      customers: [{ index: 3 }],
    });
    await world.faucet(customers[0].coin_address);
    const tab = await Tab.open(await browser, node.link);
    await tab.sees("leave out 0 KST and 1 coin on deposit addresses", tab.region("Balance"));
    await tab.close();
  });
}
