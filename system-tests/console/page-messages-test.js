// Checks what the pages tell a shopper and a cashier when something goes wrong.
// Usage: node page-messages-test.js CHROMIUM WALLET_URL TILL_URL SCREENSHOT_DIRECTORY GUARANTOR_PID
import assert from "node:assert/strict";
import { mkdirSync, mkdtempSync, writeFileSync } from "node:fs";
import { chromium } from "playwright-core";
import {
  createFundedWallet,
  createPhone,
  createWallet,
  expectText,
  guarantorPid,
  LAUNCH_OPTIONS,
  openPage,
  payRequest,
  payTill,
  requestPayment,
  runTest,
  saveScreenshot,
  setPersistence,
  submitForm,
  tillUrl,
  walletUrl,
} from "./page-fixtures.js";

/** @typedef {import("playwright-core").Page} Page */

const CALL_URL = /\/calls\//;

/** @param {Page[]} pages */
async function closePhones(...pages) {
  await Promise.all(pages.map((page) => page.context().close()));
}

/** Returns the sum of the rows that are not struck through, in units of the network. @param {Page} page */
async function sumHistory(page) {
  const texts = await page.locator("#history strong").allTextContents();
  return texts.reduce((sum, text) => sum + Number(text.replace("−", "-").replace(".", "")), 0);
}

async function checkTillNeedsPersistentStorage() {
  const { page: shopper } = await createFundedWallet();
  const till = await openPage(await createPhone({ isPersistent: false }), tillUrl);
  await expectText(till, "#storage:visible", /cannot take payments yet/);
  assert.equal(await till.isVisible("#charge"), false);
  await submitForm(till, "#keep-data");
  await expectText(till, "#status", /Allow notifications.*install the page/);
  await saveScreenshot(till, "till-storage");

  await setPersistence(till, "granted");
  await submitForm(till, "#keep-data");
  await payTill(shopper, till, "1");
  await expectText(till, "#status", /^Paid 1\.00$/);

  const payment = await payRequest(shopper, await requestPayment(till, "2"));
  await setPersistence(till, "denied");
  await submitForm(till, "#enter-payment", { payment });
  await expectText(till, "#status", /^Not paid\. The browser no longer keeps/);
  await till.locator("#storage:visible").waitFor();
  await closePhones(shopper, till);
}

/** Chromium itself decides here, for a profile whose user has followed the till's advice. */
async function checkAllowedNotificationsOpenTheTill() {
  for (const isAllowed of [false, true]) {
    const directory = mkdtempSync("profile-");
    const notifications = isAllowed ? { [`${new URL(tillUrl).origin},*`]: { setting: 1 } } : {};
    mkdirSync(`${directory}/Default`);
    writeFileSync(`${directory}/Default/Preferences`, JSON.stringify({ profile: { content_settings: { exceptions: { notifications } } } }));
    const profile = await chromium.launchPersistentContext(directory, LAUNCH_OPTIONS);
    try {
      const till = await openPage(profile, tillUrl);
      await till.locator("main:visible").waitFor({ timeout: 90_000 });
      assert.equal(await till.isVisible("#charge"), isAllowed);
    } finally {
      await profile.close();
    }
  }
}

async function checkEvictableWalletNeedsItsCode() {
  const page = await openPage(await createPhone({ isPersistent: false }), walletUrl);
  await submitForm(page, "#create");
  const code = await page.innerText("#recovery-code:visible");
  await submitForm(page, "#confirm-backup");
  await submitForm(page, "#verify-backup", { code: code.slice(1) });
  await expectText(page, "#status", /not your recovery code/);
  assert.deepEqual([await page.isVisible("#recovery-code"), await page.isVisible("main")], [false, false]);
  await saveScreenshot(page, "wallet-verification");
  await submitForm(page, "#verify-backup", { code: code.toUpperCase().replaceAll("-", " ") });
  await expectText(page, "#balance", /^0\.00$/);
  await closePhones(page);
}

async function checkWrongKeyIsRefused() {
  const apiKey = tillUrl.replace(/^.*key=/, "");
  const wrongKey = apiKey.replace(/.$/, (digit) => (digit === "0" ? "1" : "0"));
  const till = await openPage(await createPhone(), tillUrl.replace(apiKey, wrongKey));
  for (const nextKey of ["<b>key</b>", wrongKey, apiKey]) {
    await expectText(till, "#status", /^That API key is not valid/);
    assert.equal(await till.isVisible("main"), false);
    await submitForm(till, "#sign-in", { apiKey: nextKey });
  }
  await till.locator("#charge:visible").waitFor();

  await till.goto("about:blank");
  await till.context().route(CALL_URL, (route) => route.abort());
  await till.goto(tillUrl.replace(apiKey, wrongKey));
  await expectText(till, "#status", /did not confirm the API key/);
  await till.context().unroute(CALL_URL);
  await expectText(till, "#status", /^That API key is not valid/);
  await submitForm(till, "#sign-in", { apiKey });
  await till.locator("#charge:visible").waitFor();
  await closePhones(till);
}

async function checkExpiredCode() {
  const { page: shopper } = await createFundedWallet();
  const till = await openPage(await createPhone(), tillUrl);
  const payment = await payRequest(shopper, await requestPayment(till, "4"));
  await submitForm(till, "#enter-payment", { payment: payment.slice(2) });
  await expectText(till, "#status", /not a complete payment code/);
  assert.equal(await till.inputValue("#enter-payment input"), "");

  await shopper.reload();
  assert.equal(await shopper.locator("#payment-code:visible").inputValue(), payment);
  const paymentId = await till.innerText("#request-id");
  assert.match(paymentId, /^Payment ID\n1-[0-9a-f]{32}$/);
  assert.equal(await shopper.innerText("#payment-id"), paymentId);
  await saveScreenshot(shopper, "wallet-code");

  await expectText(shopper, "#status", /code has expired/);
  await expectText(shopper, "#balance", /^50\.00$/);
  await submitForm(till, "#enter-payment", { payment });
  await expectText(till, "#status", /^Not paid\. The code has expired/);
  await saveScreenshot(till, "till-expired");
  assert.equal(`Payment ID\n${await shopper.innerText("#history li:first-child .code")}`, paymentId);
  await requestPayment(till, "4");
  assert.equal(await till.inputValue("#enter-payment input"), "");
  await closePhones(shopper, till);
}

async function checkSpentCode() {
  const [{ page: shopper, recoveryCode }, { page: otherDevice }] = await Promise.all([createFundedWallet(), createWallet()]);
  const till = await openPage(await createPhone(), tillUrl);
  const payment = await payRequest(shopper, await requestPayment(till, "4"));
  await closePhones(shopper);
  await submitForm(otherDevice, "#recover", { code: recoveryCode });
  await expectText(otherDevice, "#status", /^Recovered 50\.00\.$/);

  await submitForm(till, "#enter-payment", { payment });
  await expectText(till, "#status", /^Not paid\. The wallet has spent this money elsewhere/);
  await closePhones(otherDevice, till);
}

async function checkDroppedRequestIsNotOffered() {
  const { page: shopper } = await createWallet();
  const till = await openPage(shopper.context(), tillUrl);
  let link = "";
  for (const dropRequest of [() => till.click("#cancel"), () => till.reload(), () => till.close()]) {
    link = await requestPayment(till, "7");
    await shopper.locator("#invoice:visible").waitFor();
    await dropRequest();
    await expectText(shopper, "#status", /till has closed that request/);
    assert.equal(await shopper.isVisible("#invoice"), false);
  }
  await shopper.goto("about:blank");
  await shopper.goto(link);
  await expectText(shopper, "#status", /till has closed that request/);
  await closePhones(shopper);
}

async function checkScannedRequestIsKept() {
  const till = await openPage(await createPhone(), tillUrl);
  const link = await requestPayment(till, "6");
  const firstTab = await openPage(await createPhone(), link);
  await firstTab.locator("#setup:visible").waitFor();
  await firstTab.reload();
  await submitForm(firstTab, "#create");
  await submitForm(firstTab, "#confirm-backup");
  await expectText(firstTab, "#invoice:visible", /6\.00/);
  await firstTab.click("#decline");
  await firstTab.reload();
  await firstTab.locator("main:visible").waitFor();
  assert.equal(await firstTab.isVisible("#invoice"), false);

  const secondTab = await openPage(firstTab.context(), link);
  await expectText(secondTab, "#status", /another tab, which now shows this request/);
  await expectText(firstTab, "#invoice:visible", /6\.00/);
  await firstTab.close();
  await secondTab.clock.install();
  await secondTab.reload();
  await expectText(secondTab, "#invoice:visible", /6\.00/);
  await secondTab.clock.fastForward("05:00");
  await expectText(secondTab, "#status", /request has expired/);
  await closePhones(till, secondTab);
}

async function checkRecoveredKeyIsCollected() {
  const [{ page: lost, recoveryCode }, { page }] = await Promise.all([createFundedWallet(), createWallet()]);
  const till = await openPage(await createPhone(), tillUrl);
  await payTill(lost, till, "2.80");
  await expectText(till, "#last-id", /^Payment ID\s1-/);
  await lost.goto("about:blank");
  await submitForm(page, "#recover", { code: recoveryCode });
  await expectText(page, "#status", /^Recovered 47\.20\.$/);

  await page.reload();
  till.once("dialog", (dialog) => dialog.accept());
  await submitForm(till, "#refund");
  await expectText(page, "#status", /^Collected 2\.80 more/);
  await expectText(page, "#balance", /^50\.00$/);
  await page.locator("#recover").evaluate((form) => form.closest("details")?.setAttribute("open", ""));
  await saveScreenshot(page, "wallet-recovered");
  assert.equal(await sumHistory(page), 5_000);

  await lost.goto(walletUrl);
  await expectText(lost, "#history li", /^Sent to.*−47\.20On another device/);
  await expectText(lost, "#history li", /^Refund.*\+2\.80/);
  await expectText(lost, "#balance", /^0\.00$/);
  await saveScreenshot(lost, "wallet-lost");
  assert.equal(await sumHistory(lost), 0);
  await closePhones(lost, page, till);
}

async function checkLongHistory() {
  const { page, address } = await createWallet();
  for (let count = 0; count < 51; count++) {
    assert.ok((await fetch(new URL("top-up", walletUrl), { method: "POST", body: address.toLowerCase() })).ok);
  }
  await expectText(page, "#balance", /^2550\.00$/);
  assert.equal(await page.locator("#history li").count(), 50);
  await page.click("#show-older");
  assert.equal(await sumHistory(page), 255_000);
  assert.equal(await page.isVisible("#show-older"), false);
  await closePhones(page);
}

async function checkSilentNetworkIsReported() {
  const [{ page }, recipient] = await Promise.all([createFundedWallet(), createWallet()]);
  await page.context().route(CALL_URL, () => {});
  await submitForm(page, "#send", { recipient: recipient.address, amount: "5" });
  await expectText(page, "#status", /^Sending 5\.00…$/);
  await expectText(page, "#status", /has not confirmed the transfer of 5\.00/);
  await page.locator("#offline:visible").waitFor();
  await saveScreenshot(page, "wallet-silence");
  await page.context().unrouteAll({ behavior: "ignoreErrors" });
  await expectText(page, "#status", /^Sent 5\.00$/);
  await page.locator("#offline").waitFor({ state: "hidden" });
  await closePhones(page, recipient.page);
}

async function checkMissingSettingsAreExplained() {
  const phone = await createPhone();
  await phone.route(/network\.json/, (route) => route.fulfill({ body: "<html>" }));
  const till = await openPage(phone, tillUrl);
  await expectText(till, "#status", /^The page could not load its settings/);
  await closePhones(till);
}

/** Every operator must vote in this cluster, so the ledger voids the tap and its coins cannot return. */
async function checkFailedTapDuringOutage() {
  const { page: shopper } = await createFundedWallet();
  const till = await openPage(await createPhone(), tillUrl);
  process.kill(Number(guarantorPid), "SIGSTOP");
  try {
    await payTill(shopper, till, "3");
    await expectText(till, "#status", /^Not paid\. The network is busy or unreachable/);
    await expectText(shopper, "#history li", /−3\.00.*failed, the money is returning/);
    assert.equal(await shopper.innerText("#balance-details"), "3.00 is returning from a failed payment.");
    await saveScreenshot(shopper, "wallet-outage");
  } finally {
    process.kill(Number(guarantorPid), "SIGCONT");
  }
  await expectText(shopper, "#balance", /^50\.00$/);
  await expectText(shopper, "#history li", /−3\.00.*not charged/);
  assert.equal(await sumHistory(shopper), 5_000);
  await closePhones(shopper, till);
}

/** @param {(() => Promise<void>)[]} checks */
async function runInOrder(...checks) {
  for (const check of checks) await check();
}

await runTest(async () => {
  // The first two lines mostly wait for timers.
  await Promise.all([
    checkExpiredCode(),
    runInOrder(checkSilentNetworkIsReported, checkRecoveredKeyIsCollected, checkSpentCode),
    runInOrder(
      checkTillNeedsPersistentStorage,
      checkAllowedNotificationsOpenTheTill,
      checkEvictableWalletNeedsItsCode,
      checkWrongKeyIsRefused,
      checkDroppedRequestIsNotOffered,
      checkScannedRequestIsKept,
      checkMissingSettingsAreExplained,
      checkLongHistory,
    ),
  ]);
  await checkFailedTapDuringOutage();
});
