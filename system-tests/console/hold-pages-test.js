// Checks what the pages tell a shopper and a cashier about a hold, from the request to each of its ends.
// Usage: node hold-pages-test.js CHROMIUM WALLET_URL TILL_URL SCREENSHOT_DIRECTORY
import assert from "node:assert/strict";
import {
  createFundedWallet,
  createPhone,
  createWallet,
  expectText,
  openPage,
  payTill,
  requestPayment,
  runTest,
  saveScreenshot,
  submitForm,
  tillUrl,
} from "./page-fixtures.js";

/** @typedef {import("playwright-core").Page} Page */

const CAPTURE_URL = /\/calls\/428\?/;
const NEWEST_HOLD = "#hold-list li:first-child";
const NEWEST_ENTRY = "#history li:first-child";

/** @param {Page} wallet @param {Page} till @param {string} amount @param {RegExp} offerText @param {string} seconds */
async function placeHold(wallet, till, amount, offerText, seconds = "86400") {
  await till.selectOption("#charge select", seconds);
  await submitForm(wallet, "#enter-invoice", { invoice: await requestPayment(till, amount) });
  await expectText(wallet, "#invoice-payee", offerText);
  await submitForm(wallet, "#pay");
  await submitForm(till, "#enter-payment", { payment: await wallet.locator("#payment-code:visible").inputValue() });
  await expectText(till, "#status", /^Accepted a hold of/);
}

/** A hold that is charged after another customer's payment is the last sale. @param {Page} wallet @param {Page} till */
async function checkRefundOfChargedHold(wallet, till) {
  await placeHold(wallet, till, "9", /This is a hold/);
  const { page: otherWallet } = await createFundedWallet();
  await till.selectOption("#charge select", "0");
  await payTill(otherWallet, till, "1.23");
  await expectText(till, "#last-amount", /^1\.23, paid/);
  await submitForm(till, `${NEWEST_HOLD} form`, { amount: "8" });
  await expectText(till, "#status", /^Charged 8\.00/);
  await till.reload();
  await expectText(till, "#status", /^Charged 8\.00/);
  assert.match(await till.innerText("#last-amount"), /^8\.00, paid/);
  await expectText(wallet, "#balance", /^26\.50$/);

  till.once("dialog", (dialog) => (dialog.message().includes("8.00") ? dialog.accept() : dialog.dismiss()));
  await submitForm(till, "#refund");
  await expectText(till, "#status", /^Refunded 8\.00$/);
  await expectText(wallet, "#balance", /^34\.50$/);
  assert.equal(await otherWallet.innerText("#balance"), "48.77");
}

/** Clicks `selector` as the second half of a double click. @param {Page} page @param {string} selector */
async function completeDoubleClick(page, selector) {
  await page.hover(selector);
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
}

/** The first click has finished its action before the second one lands. @param {Page} wallet @param {Page} till */
async function checkDoubleClicks(wallet, till) {
  const lowerHold = "#hold-list li:nth-child(2)";
  await placeHold(wallet, till, "4", /This is a hold/);
  await placeHold(wallet, till, "6", /This is a hold/);
  await till.fill(`${lowerHold} input`, "2.50");
  await till.click(`${NEWEST_HOLD} .cancel-hold`);
  await expectText(till, NEWEST_HOLD, /Canceled/);
  await completeDoubleClick(till, `${lowerHold} [type=submit]`);
  assert.equal(await till.innerText("#status"), "Canceled, nothing charged");
  await till.click(`${lowerHold} .cancel-hold`);
  await expectText(till, lowerHold, /Canceled/);

  const { page } = await createWallet();
  let topUpCount = 0;
  page.on("request", (request) => {
    if (request.url().includes("top-up")) topUpCount++;
  });
  await submitForm(page, "#top-up");
  await expectText(page, "#balance", /^50\.00$/);
  await completeDoubleClick(page, "#top-up button");
  await page.reload();
  await expectText(page, "#balance", /^50\.00$/);
  assert.equal(topUpCount, 1);
}

await runTest(async () => {
  const { page: wallet } = await createFundedWallet();
  const tillPhone = await createPhone();
  const till = await openPage(tillPhone, tillUrl);

  await placeHold(wallet, till, "20", /This is a hold.*within 1 day/);
  await expectText(wallet, "#balance-details", /^20\.00 is on hold\.$/);
  await expectText(wallet, NEWEST_ENTRY, /On hold by.*−20\.00/);
  await till.reload();
  await expectText(till, NEWEST_HOLD, /On hold, not charged yet20\.00/);
  assert.equal(await till.isVisible("#last-sale"), false);
  await saveScreenshot(till, "till-hold");
  await saveScreenshot(wallet, "wallet-hold");

  await submitForm(till, `${NEWEST_HOLD} form`, { amount: "20.01" });
  await expectText(till, "#status", /^Enter at most 20\.00/);
  // The ledger applies the capture, and the till gets no answer.
  await tillPhone.route(CAPTURE_URL, async (route) => {
    await route.fetch().catch(() => {});
    await route.abort();
  });
  await submitForm(till, `${NEWEST_HOLD} form`, { amount: "12.50" });
  await expectText(till, "#status", /^That is not confirmed/);
  await tillPhone.unroute(CAPTURE_URL);
  await expectText(till, NEWEST_HOLD, /Charged 12\.50, returned 7\.50/);
  await expectText(wallet, NEWEST_ENTRY, /Paid.*−12\.50.*20\.00 was on hold, and 7\.50 has returned/);
  await expectText(wallet, "#balance", /^37\.50$/);

  await placeHold(wallet, till, "3", /This is a hold/);
  await submitForm(till, `${NEWEST_HOLD} form`, { amount: "3" });
  await expectText(till, "#status", /^Charged 3\.00, returned 0\.00$/);

  await placeHold(wallet, till, "5", /This is a hold/);
  await till.click(`${NEWEST_HOLD} .cancel-hold`);
  await expectText(till, "#status", /^Canceled, nothing charged$/);
  await expectText(wallet, NEWEST_ENTRY, /Canceled hold by.*All 5\.00 has returned/);

  await till.locator("#charge select").evaluate((select) => select.append(new Option("2 seconds", "2")));
  await placeHold(wallet, till, "7", /within 2 seconds/, "2");
  await expectText(till, NEWEST_HOLD, /Expired, nothing charged/);
  await expectText(wallet, NEWEST_ENTRY, /Expired hold by.*All 7\.00 has returned/);
  await expectText(wallet, "#balance", /^34\.50$/);
  assert.deepEqual(await wallet.locator("#history strong").allTextContents(), ["0.00", "0.00", "−3.00", "−12.50", "+50.00"]);
  await saveScreenshot(till, "till-holds-closed");
  await saveScreenshot(wallet, "wallet-holds-closed");

  await checkRefundOfChargedHold(wallet, till);
  await checkDoubleClicks(wallet, till);
});
