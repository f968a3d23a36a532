// Usage: node wallet-pages-test.js CHROMIUM WALLET_URL TILL_URL SCREENSHOT_DIRECTORY
import assert from "node:assert/strict";
import {
  countRecoveryStores,
  createFundedWallet,
  createPhone,
  createWallet,
  expectText,
  openPage,
  payTill,
  REVERSAL_URL,
  runTest,
  SUBMISSION_URL,
  saveScreenshot,
  setPersistence,
  submitForm,
  tillUrl,
  walletUrl,
} from "./page-fixtures.js";

/** @typedef {import("playwright-core").Page} Page */

const { page: wallet, recoveryCode } = await createWallet();
const friend = await createWallet();
const till = await openPage(wallet.context(), tillUrl);

async function checkPaymentAndRefund() {
  await submitForm(till, "#charge", { amount: "2.805" });
  await expectText(till, "#status", /Enter an amount/);
  await submitForm(till, "#charge", { amount: "2,80" });
  await submitForm(wallet, "#pay");
  await expectText(wallet, "#status", /You have 0\.00\. Add 2\.80 first/);
  await submitForm(wallet, "#top-up");
  await expectText(wallet, "#balance", /^50\.00$/);
  await saveScreenshot(till, "till-request");
  await saveScreenshot(wallet, "wallet-request");
  await submitForm(wallet, "#pay");
  await expectText(till, "#status", /^Paid 2\.80$/);
  await expectText(wallet, "#balance", /^47\.20$/);
  await saveScreenshot(till, "till-paid");
  await till.reload();
  await expectText(till, "#status", /^Paid 2\.80$/);
  // Playwright dismisses the confirmation, as a cashier does after a stray tap.
  await submitForm(till, "#refund");
  await expectText(till, "#status", /^Paid 2\.80$/);
  till.once("dialog", (dialog) => dialog.accept());
  await submitForm(till, "#refund");
  await expectText(till, "#status", /^Refunded 2\.80$/);
  await till.reload();
  await expectText(till, "#last-amount", /^2\.80, refunded/);
  await expectText(wallet, "#balance", /^50\.00$/);
}

async function checkKeyIsNotExtractable() {
  const outcome = await wallet.evaluate(async () => {
    /** @param {IDBRequest} request @returns {Promise<any>} */
    const awaitResult = (request) => new Promise((resolve) => request.addEventListener("success", () => resolve(request.result)));
    const name = (await indexedDB.databases()).find((database) => database.name?.includes("wallet"))?.name;
    const database = await awaitResult(indexedDB.open(String(name)));
    const { privateKey } = await awaitResult(database.transaction("keys").objectStore("keys").get("owner"));
    return crypto.subtle.exportKey("pkcs8", privateKey).then(() => "exported", (error) => error.name);
  });
  assert.equal(outcome, "InvalidAccessError");
}

async function checkSecondTabIsRefused() {
  const tab = await openPage(wallet.context(), walletUrl);
  await expectText(tab, "#status", /open in another tab/);
  assert.equal(await tab.isVisible("main"), false);
  await tab.close();
}

/** The payment is accepted only if the reloaded wallet has kept the offset of its first payment. */
async function checkOfflinePaymentAfterReload() {
  const remoteTill = await openPage(friend.page.context(), tillUrl);
  await submitForm(remoteTill, "#charge", { amount: "10" });
  await wallet.evaluate(() => navigator.serviceWorker.ready.then(() => {}));
  await wallet.goto("about:blank");
  await wallet.context().setOffline(true);
  await wallet.goto(String(await remoteTill.getAttribute("#invoice-link", "href")));
  await submitForm(wallet, "#pay");
  await expectText(wallet, "#balance", /^40\.00$/);
  await saveScreenshot(wallet, "wallet-offline");
  const payment = await wallet.inputValue("#payment-code");
  await submitForm(remoteTill, "#enter-payment", { payment: payment.slice(0, -2) });
  await expectText(remoteTill, "#status", /not a complete payment code/);
  await remoteTill.fill("#enter-payment input", payment);
  const buttonsDuringCheck = await remoteTill.evaluate(() => {
    /** @type {HTMLFormElement} */ (document.querySelector("#enter-payment")).requestSubmit();
    return Array.from(document.querySelectorAll("button")).filter((button) => button.checkVisibility()).map((button) => button.textContent);
  });
  assert.deepEqual(buttonsDuringCheck, []);
  await expectText(remoteTill, "#status", /^Paid 10\.00$/);
  await remoteTill.evaluate((code) => {
    document.querySelector("#status")?.replaceChildren();
    new BroadcastChannel("signonce/tap").postMessage({ kind: "payment", code });
  }, payment);
  await expectText(remoteTill, "#status", /^Paid 10\.00$/);
  await submitForm(remoteTill, "#charge", { amount: "30" });
  await remoteTill.click("#cancel");
  // A browser's crash loses its recent writes to localStorage.
  await remoteTill.evaluate(() => {
    for (const key of Object.keys(localStorage)) if (key.includes("till") && !key.endsWith("apiKey")) localStorage.removeItem(key);
  });
  await remoteTill.reload();
  await expectText(remoteTill, "#status", /^Not paid\. Request the 30\.00 again/);
  await expectText(remoteTill, "#last-amount", /^10\.00, paid/);
  await wallet.context().setOffline(false);
}

async function checkTransfer() {
  await submitForm(wallet, "#send", { recipient: friend.address.slice(1), amount: "5" });
  await expectText(wallet, "#status", /incomplete or mistyped/);
  await submitForm(wallet, "#send", { recipient: friend.address, amount: "5" });
  await expectText(wallet, "#status", /^Sent 5\.00$/);
  await expectText(friend.page, "#balance", /^5\.00$/);
  await expectText(friend.page, "#history li", /Received\+5\.00/);
  await expectText(wallet, "#history", /Sent to.*−5\.00.*Paid.*−10\.00.*Paid.*−2\.80.*Received\+50\.00/);
  await saveScreenshot(wallet, "wallet-history");
}

async function checkLostPhone() {
  await wallet.context().close();
  const mistypedCode = recoveryCode.replace(/^./, (digit) => (digit === "0" ? "1" : "0"));
  await submitForm(friend.page, "#recover", { code: mistypedCode });
  await expectText(friend.page, "#status", /recovery code is incomplete or mistyped/);
  await submitForm(friend.page, "#recover", { code: recoveryCode.toUpperCase().replaceAll("-", " ") });
  await expectText(friend.page, "#status", /^Recovered 35\.00\.$/);
  await expectText(friend.page, "#balance", /^40\.00$/);
}

async function checkReloadBeforeBackupLeavesNoWallet() {
  const page = await openPage(await createPhone(), walletUrl);
  await submitForm(page, "#create");
  await expectText(page, "#recovery-code", /-/);
  await page.reload();
  await page.locator("#setup:visible, main:visible").waitFor();
  assert.equal(await page.isVisible("main"), false);
  await page.context().close();
}

async function checkPendingTransferIsPaidOnce() {
  const [{ page, address }, recipient] = await Promise.all([createFundedWallet(), createWallet()]);
  const transfer = { recipient: recipient.address, amount: "10" };
  await page.context().route(SUBMISSION_URL, (route) => route.abort());
  await submitForm(page, "#send", transfer);
  await expectText(page, "#history li", /−10\.00.*pending/);
  await page.reload();
  await expectText(page, "#balance", /^40\.00$/);
  await submitForm(page, "#send", transfer);
  await expectText(page, "#status", /pending/);
  assert.equal(await page.innerText("#balance"), "40.00");

  await page.context().unroute(SUBMISSION_URL);
  await expectText(page, "#status", /^Sent 10\.00$/);
  assert.equal(await page.isVisible("#transfers"), false);
  await expectText(recipient.page, "#balance", /^10\.00$/);
  // Playwright dismisses the question about an equal transfer.
  await submitForm(page, "#send", transfer);
  await expectText(page, "#status", /^Nothing was sent\.$/);
  assert.equal(await page.innerText("#balance"), "40.00");
  page.once("dialog", (dialog) => dialog.accept());
  await submitForm(page, "#send", transfer);
  await expectText(recipient.page, "#balance", /^20\.00$/);
  await expectText(page, "#balance", /^30\.00$/);
  await page.locator("#send button:enabled").waitFor();

  await submitForm(page, "#send", { recipient: address, amount: "4" });
  await expectText(page, "#status", /your own address/);
  await submitForm(page, "#send", { ...transfer, amount: "1,000" });
  await expectText(page, "#status", /two decimals/);
  await page.context().setOffline(true);
  await submitForm(page, "#top-up");
  await expectText(page, "#status", /Check your connection/);
  await Promise.all([page.context().close(), recipient.page.context().close()]);
}

/** The lost wallet has signed a payment that no till submits, and the recovering page is reloaded while its transfer is pending. */
async function checkInterruptedRecoveryFinishes() {
  const [lost, { page }] = await Promise.all([createFundedWallet(), createWallet()]);
  const remoteTill = await openPage(await createPhone(), tillUrl);
  await submitForm(remoteTill, "#charge", { amount: "40" });
  const invoice = String(await remoteTill.getAttribute("#invoice-link:visible", "href"));
  const paymentCodes = [];
  for (let attempt = 0; attempt < 2; attempt++) {
    await lost.page.reload();
    await submitForm(lost.page, "#enter-invoice", { invoice });
    await submitForm(lost.page, "#pay");
    paymentCodes.push(await lost.page.locator("#payment-code:visible").inputValue());
  }
  assert.equal(paymentCodes[1], paymentCodes[0]);
  // This transfer makes the coins of the unused payment a gap, which only a release returns.
  await submitForm(lost.page, "#send", { recipient: friend.address, amount: "1" });
  await expectText(lost.page, "#status", /^Sent 1\.00$/);
  await Promise.all([lost.page.context().close(), remoteTill.context().close()]);

  await page.context().route(SUBMISSION_URL, (route) => route.abort());
  await Promise.all([page.waitForRequest(SUBMISSION_URL), submitForm(page, "#recover", { code: lost.recoveryCode })]);
  await page.reload();
  await page.context().unroute(SUBMISSION_URL);
  await expectText(page, "#status", /^Recovered 49\.00\.$/);
  await expectText(page, "#balance", /^49\.00$/);
  const deadlineMillis = performance.now() + 90_000;
  page.once("dialog", (dialog) => dialog.accept());
  await page.locator("#old-keys button").dispatchEvent("click");
  while ((await countRecoveryStores(page)) > 0) assert.ok(performance.now() < deadlineMillis, "the lost wallet's store is kept");
  await page.context().close();
}

async function checkLostStoreIsRefused() {
  const page = await openPage(await createPhone(), tillUrl);
  await page.waitForSelector("main");
  await page.goto(new URL("config.json", tillUrl).href);
  await page.evaluate(async () => {
    for (const { name } of await indexedDB.databases()) {
      await new Promise((resolve) => indexedDB.deleteDatabase(String(name)).addEventListener("success", resolve));
    }
  });
  await page.goto(tillUrl);
  await expectText(page, "#status", /data in the browser is damaged/);
  await page.context().close();
}

/** The deletion stands for an eviction, which takes an origin's databases and caches once they are no longer persistent. */
async function checkEvictedTillReversesFailedTap() {
  const { page: shopper } = await createFundedWallet();
  const page = await openPage(await createPhone(), tillUrl);
  await page.context().route(REVERSAL_URL, (route) => route.abort());
  await submitForm(page, "#charge", { amount: "3" });
  await page.context().route(SUBMISSION_URL, (route) => route.abort());
  await submitForm(shopper, "#enter-invoice", { invoice: String(await page.getAttribute("#invoice-link:visible", "href")) });
  await submitForm(shopper, "#pay");
  await submitForm(page, "#enter-payment", { payment: await shopper.locator("#payment-code:visible").inputValue() });
  await expectText(page, "#status", /^Not paid\. The network is busy or unreachable/);

  await setPersistence(page, "denied");
  await page.goto(new URL("config.json", tillUrl).href);
  const session = await page.context().newCDPSession(page);
  await session.send("Storage.clearDataForOrigin", { origin: new URL(tillUrl).origin, storageTypes: "indexeddb,cache_storage" });
  await page.context().unroute(REVERSAL_URL);
  await page.context().unroute(SUBMISSION_URL);
  await Promise.all([page.waitForResponse((response) => REVERSAL_URL.test(response.url()) && response.ok()), page.goto(tillUrl)]);
  await page.waitForFunction(() => Object.keys(localStorage).every((key) => !key.startsWith("signonce/backup/")));
  await page.locator("#storage:visible").waitFor();
  await Promise.all([page.context().close(), shopper.context().close()]);
}

/** @param {Page} page */
async function evictAndReload(page) {
  const url = page.url();
  await page.goto(new URL("config.json", url).href);
  const session = await page.context().newCDPSession(page);
  await session.send("Storage.clearDataForOrigin", { origin: new URL(url).origin, storageTypes: "indexeddb,cache_storage" });
  await page.goto(url);
}

async function checkEvictedPagesKeepTheLastSaleAndReportTheLostKey() {
  const { page: shopper } = await createFundedWallet();
  const page = await openPage(await createPhone(), tillUrl);
  await payTill(shopper, page, "3");
  await expectText(page, "#status", /^Paid 3\.00$/);

  await Promise.all([page, shopper].map(evictAndReload));

  await expectText(page, "#last-amount", /^3\.00, paid/);
  await expectText(page, "#status", /deleted this till’s data/);
  await expectText(shopper, "#status", /deleted your wallet/);
  page.once("dialog", (dialog) => dialog.accept());
  await submitForm(page, "#refund");
  await expectText(page, "#status", /^Refunded 3\.00$/);
  await Promise.all([page.context().close(), shopper.context().close()]);
}

await runTest(async () => {
  await checkLostStoreIsRefused();
  await checkEvictedTillReversesFailedTap();
  await checkEvictedPagesKeepTheLastSaleAndReportTheLostKey();
  await checkPaymentAndRefund();
  await Promise.all([checkKeyIsNotExtractable(), checkSecondTabIsRefused()]);
  await checkOfflinePaymentAfterReload();
  await checkTransfer();
  await checkLostPhone();
  await checkReloadBeforeBackupLeavesNoWallet();
  await checkPendingTransferIsPaidOnce();
  await checkInterruptedRecoveryFinishes();
});
