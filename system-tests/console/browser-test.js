// Usage: node browser-test.js CONSOLE_URL SPEND_ID SCREENSHOT_FILE
// ConsoleTest.java starts this script, and injects the faults once it has printed "opened".
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { chromium } from "playwright-core";

const TIMEOUT_MILLIS = 120_000;
const MARKUP = '<img src="x" onerror="document.title=1">';
const [consoleUrl = "", spendId = "", screenshotFile = ""] = process.argv.slice(2);

function findChromium() {
  return execFileSync(`${import.meta.dirname}/../../scripts/test-prerequisites`, ["chromium"], { encoding: "utf8" }).trim();
}

const browser = await chromium.launch({ executablePath: findChromium(), args: ["--disable-gpu", "--disable-quic"] });
const page = await browser.newPage({ viewport: { width: 1440, height: 1000 } });
page.setDefaultTimeout(TIMEOUT_MILLIS);

/**
 * @param {string} selector
 * @param {string | RegExp} text
 */
async function waitForText(selector, text) {
  await page.locator(selector, { hasText: text }).first().waitFor();
}

async function checkMissingToken() {
  await page.goto(new URL(consoleUrl).origin);
  await waitForText("#error", "the token is missing or invalid");
  assert.equal(await page.locator("main").isVisible(), false);
  await page.goto("about:blank");
}

async function checkHealthyCluster() {
  await page.goto(consoleUrl);
  await waitForText("#committees .ok", "5 of 5 signing");
  assert.equal(new URL(page.url()).hash, "");
  await waitForText("#throughput-plot .u-series", /accepted[1-9]/);
  await waitForText("#latency-plot .u-series", /p99\d/);
  await waitForText("#latency-plot .u-series", "gate limit300");
  await waitForText("#settlement-plot .u-series", /last confirmed batch\d/);
  await waitForText("#evidence", "None.");
}

/** @param {string} id */
async function findPayment(id) {
  await page.getByLabel("Spend ID").fill(id);
  await page.getByRole("button", { name: "Find" }).click();
}

async function checkPaymentPath() {
  await findPayment(spendId);
  await waitForText("#path", new RegExp(`${spendId}.*Signed for 2\\.80.*Certificate settled.*5\\. Confirmed`));
  assert.ok((await page.locator("#path .badge.ok").count()) >= 3);
  await findPayment("0".repeat(64));
  await waitForText("#search-status", "the spend is not in");
  await page.locator("#payments button", { hasNotText: spendId.slice(0, 8) }).first().click();
  assert.doesNotMatch(await page.locator("#path").innerText(), new RegExp(spendId));
}

/** The server's side of a claim is in EvidenceCommandTest, because a real claim would convict a quorum. */
async function checkUnpaidPayments() {
  /** @type {[object, RegExp][]} */
  const cases = [
    [{ lock_paid_amount: "80", outstanding_amount: "200" }, /locks 0\.80.*Unpaid claim 2\.00.*not paid in full/],
    [{ reversed: true, refund_owed_amount: "280" }, /settled, reversed.*Refund owed 2\.80.*Confirmed as reversed/],
  ];
  for (const [changes, expectedText] of cases) {
    await page.route("**/api/payments/*", async (route) => {
      const payment = await (await route.fetch()).json();
      await route.fulfill({ json: { ...payment, settlement: { ...payment.settlement, ...changes } } });
    });
    await findPayment(spendId);
    await waitForText("#path", expectedText);
    await page.unrouteAll({ behavior: "wait" });
  }
}

async function checkFaults() {
  await waitForText("#operations tr", /operator-1split.*activated/);
  await page.locator("#operators tr", { hasText: "operator-1" }).locator("td:nth-child(4) .ok").nth(1).waitFor();
  await waitForText("#summary .tile", /Double spends refused[1-9]/);
  await waitForText("#evidence .failed", "operator-2");
  await waitForText("#operators tr", "operator-2convicted");
  await page.locator('#operators .failed[title="operator-3-0: not ready"]').waitFor();
  await waitForText("#committees .degraded", "3 of 5 signing");
}

async function checkMarkupStaysText() {
  await page.route("**/api/snapshot", async (route) => {
    const body = await (await route.fetch()).text();
    await route.fulfill({ body: body.replaceAll('"operator-2"', JSON.stringify(MARKUP)) });
  });
  for (const selector of ["#operators", "#committees", "#evidence"]) await waitForText(selector, MARKUP);
  assert.equal(await page.locator("img").count(), 0);
  await page.unrouteAll({ behavior: "wait" });
}

async function checkDisconnection() {
  await page.route("**/api/snapshot", (route) => route.abort());
  await waitForText("#connection", "disconnected");
  await page.unrouteAll({ behavior: "wait" });
  await waitForText("#connection", "live");
}

try {
  /** @type {string[]} */
  const errors = [];
  page.on("pageerror", (error) => errors.push(error.message));
  page.on("console", (message) => /Content Security|Trusted/.test(message.text()) && errors.push(message.text()));
  await checkMissingToken();
  await checkHealthyCluster();
  console.log("opened");
  await checkPaymentPath();
  await checkUnpaidPayments();
  await checkFaults();
  await checkMarkupStaysText();
  await checkDisconnection();
  assert.deepEqual(errors, []);
} finally {
  await page.screenshot({ path: screenshotFile, fullPage: true });
  await browser.close();
}
