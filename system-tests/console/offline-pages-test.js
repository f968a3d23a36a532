// Usage: node offline-pages-test.js CHROMIUM WALLET_URL TILL_URL SCREENSHOT_DIRECTORY
import assert from "node:assert/strict";
import {
  createFundedWallet,
  createPhone,
  createWallet,
  expectText,
  openPage,
  payRequest,
  payTill,
  requestPayment,
  runTest,
  saveScreenshot,
  submitForm,
  tillUrl,
} from "./page-fixtures.js";

const GATEWAY_URL = /\/gateways\//;
const [honest, lost] = await Promise.all([createFundedWallet(), createFundedWallet()]);
const till = await openPage(await createPhone(), tillUrl);

/** The page itself stays reachable, so that it can be reloaded. */
async function cutTill() {
  await till.context().route(GATEWAY_URL, (route) => route.abort());
  await expectText(till, "#offline-summary", /The till is offline/);
}

async function setLimits() {
  await expectText(till, "main", /Request payment/);
  await submitForm(till, "#offline-limits", { maxTap: "10", maxTotal: "5" });
  await expectText(till, "#status", /total must be at least/);
  await submitForm(till, "#offline-limits", { maxTap: "10", maxTotal: "15" });
  await expectText(till, "#offline-setting", /^On: up to 10\.00 each, and 15\.00 in all\.$/);
  await till.waitForFunction(() => document.querySelector("#offline-readiness")?.textContent === "");
}

async function checkDeferredTapIsNeverShownAsPaid() {
  const wallet = honest.page;
  await cutTill();
  await submitForm(till, "#charge", { amount: "10.01" });
  await expectText(till, "#status", /above its limit for one offline payment/);
  const invoice = await requestPayment(till, "8");
  await submitForm(wallet, "#enter-invoice", { invoice });
  await expectText(wallet, "#invoice-offline:visible", /This till is offline/);
  const payment = await payRequest(wallet, invoice);
  await expectText(wallet, "#payment-consent", /keeps this money for it until/);
  assert.equal(await wallet.isVisible("#payment-lifetime"), false);
  await saveScreenshot(wallet, "wallet-deferred");
  await submitForm(till, "#enter-payment", { payment });
  await expectText(till, "#status", /^Deferred 8\.00\. It is not paid yet/);
  await expectText(till, "#last-amount", /^8\.00, deferred/);
  await expectText(till, "#offline-summary", /8\.00 is not collected yet/);
  assert.equal(await till.isVisible("#refund"), false);
  await saveScreenshot(till, "till-deferred");
  await submitForm(till, "#charge", { amount: "7.01" });
  await expectText(till, "#status", /reached its limit for uncollected payments/);

  await Promise.all([wallet.reload(), till.reload()]);
  await expectText(wallet, "#history li", /Payment to.*−8\.00.*offline till, not collected yet, kept until/);
  await expectText(wallet, "#balance-details", /^8\.00 is kept for an offline till/);
  await expectText(till, "#status", /^Deferred 8\.00/);

  await till.context().unroute(GATEWAY_URL);
  await expectText(till, "#status", /^Paid 8\.00$/);
  await expectText(till, "#last-amount", /^8\.00, paid/);
  await till.locator("#offline").waitFor({ state: "hidden" });
  await expectText(wallet, "#history li", /Paid.*−8\.00/);
  await expectText(wallet, "#balance", /^42\.00$/);
}

/** The recovery of a lost phone cannot know its deferred tap, and sweeps those coins. That accuses nobody. */
async function checkLostTapIsReported() {
  await till.waitForFunction(() => document.querySelector("#offline-readiness")?.textContent === "");
  await cutTill();
  await payTill(lost.page, till, "5");
  await expectText(till, "#status", /^Deferred 5\.00/);
  await lost.page.context().close();
  const { page: replacement } = await createWallet();
  await submitForm(replacement, "#recover", { code: lost.recoveryCode });
  await expectText(replacement, "#status", /^Recovered 50\.00\.$/);

  await till.context().unroute(GATEWAY_URL);
  await expectText(till, "#status", /^Lost 5\.00/);
  await expectText(till, "#offline-taps li", /^Lost 5\.00: the wallet has taken the money back/);
  await till.reload();
  await expectText(till, "#last-amount", /^5\.00, lost/);
  await expectText(till, "#offline-summary", /^5\.00 of offline payments is lost\.$/);
  await saveScreenshot(till, "till-lost");
}

async function checkReopenedTillDefersNothingWhileOffline() {
  await till.context().route(GATEWAY_URL, (route) => route.abort());
  await till.reload();
  await expectText(till, "#offline-summary", /The till is offline/);
  await submitForm(till, "#charge", { amount: "1" });
  await expectText(till, "#status", /only once it has been online since it was opened/);
}

await runTest(async () => {
  await setLimits();
  await checkDeferredTapIsNeverShownAsPaid();
  await checkLostTapIsReported();
  await checkReopenedTillDefersNothingWhileOffline();
});
