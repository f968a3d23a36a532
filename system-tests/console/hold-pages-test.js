// Checks what the pages tell a shopper and a cashier about a hold, from the request to each of its ends.
// Usage: node hold-pages-test.js CHROMIUM WALLET_URL TILL_URL SCREENSHOT_DIRECTORY
import assert from "node:assert/strict";
import {
  createFundedWallet,
  createPhone,
  expectText,
  openPage,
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
});
