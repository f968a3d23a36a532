// The browser and the steps that the tests of the wallet and till pages share.
import assert from "node:assert/strict";
import { chromium } from "playwright-core";

/** @typedef {import("playwright-core").Page} Page */

const PHONE = { viewport: { width: 360, height: 740 }, isMobile: true, hasTouch: true };
export const SUBMISSION_URL = /\/calls\/(400|430|435)\?/;
export const REVERSAL_URL = /\/calls\/405\?/;
export const [executablePath, walletUrl = "", tillUrl = "", screenshotDirectory = "", guarantorPid = ""] = process.argv.slice(2);
export const LAUNCH_OPTIONS = { executablePath, args: ["--disable-gpu", "--disable-quic"] };
const browser = await chromium.launch(LAUNCH_OPTIONS);
const browserSession = await browser.newBrowserCDPSession();
/** @type {Error[]} */
const pageErrors = [];

/** Prints "passed" if `runChecks` succeeds and no page has thrown an error. @param {() => Promise<void>} runChecks */
export async function runTest(runChecks) {
  try {
    await runChecks();
    assert.deepEqual(pageErrors, []);
    console.log("passed");
  } finally {
    await browser.close();
  }
}

/** Stands for the browser's decision about persistent storage. @param {Page} page @param {"granted" | "denied"} setting */
export async function setPersistence(page, setting) {
  const { targetInfo } = await (await page.context().newCDPSession(page)).send("Target.getTargetInfo");
  const { browserContextId } = targetInfo;
  await browserSession.send("Browser.setPermission", { permission: { name: "persistent-storage" }, setting, browserContextId });
}

/** Each context has its own storage, as a phone has. A new one gets no persistent storage by itself. */
export async function createPhone({ isPersistent = true } = {}) {
  const phone = await browser.newContext(PHONE);
  phone.setDefaultTimeout(90_000);
  phone.on("weberror", (error) => pageErrors.push(error.error()));
  if (isPersistent) await setPersistence(await phone.newPage(), "granted");
  return phone;
}

/** @param {import("playwright-core").BrowserContext} phone @param {string} url */
export async function openPage(phone, url) {
  const page = await phone.newPage();
  await page.goto(url);
  return page;
}

/** @param {Page} page @param {string} selector @param {RegExp} text */
export async function expectText(page, selector, text) {
  await page.locator(selector, { hasText: text }).first().waitFor().catch(async (error) => {
    throw new Error(`${error.message}\nThe page shows:\n${await page.innerText("body")}`);
  });
}

/** @param {Page} page @param {string} selector @param {Record<string, string>} fields */
export async function submitForm(page, selector, fields = {}) {
  await page.locator(selector).evaluate((form) => form.closest("details")?.setAttribute("open", ""));
  for (const [name, value] of Object.entries(fields)) await page.fill(`${selector} [name=${name}]`, value);
  await page.click(`${selector} button`);
}

/** @param {Page} page @param {string} name */
export async function saveScreenshot(page, name) {
  await page.screenshot({ path: `${screenshotDirectory}/${name}.png`, fullPage: true });
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), PHONE.viewport.width, name);
}

export async function createWallet() {
  const page = await openPage(await createPhone(), walletUrl);
  await submitForm(page, "#create");
  await expectText(page, "#recovery-code", /-/);
  const recoveryCode = await page.innerText("#recovery-code");
  await saveScreenshot(page, "recovery-code");
  await submitForm(page, "#confirm-backup");
  await expectText(page, "#balance", /^0\.00$/);
  return { page, recoveryCode, address: String(await page.textContent("#address")) };
}

export async function createFundedWallet() {
  const created = await createWallet();
  await submitForm(created.page, "#top-up");
  await expectText(created.page, "#balance", /^50\.00$/);
  return created;
}

/** @param {Page} page */
export function countRecoveryStores(page) {
  return page.evaluate(async () => (await indexedDB.databases()).filter(({ name }) => name?.includes("recovery")).length);
}

/** @param {Page} till @param {string} amount */
export async function requestPayment(till, amount) {
  await submitForm(till, "#charge", { amount });
  return String(await till.getAttribute("#invoice-link:visible", "href"));
}

/** Returns the payment's code. @param {Page} wallet @param {string} invoice */
export async function payRequest(wallet, invoice) {
  await submitForm(wallet, "#enter-invoice", { invoice });
  await submitForm(wallet, "#pay");
  return wallet.locator("#payment-code:visible").inputValue();
}

/** Pays a till on another device, and does not wait for the outcome. @param {Page} wallet @param {Page} till @param {string} amount */
export async function payTill(wallet, till, amount) {
  await submitForm(till, "#enter-payment", { payment: await payRequest(wallet, await requestPayment(till, amount)) });
}
