// Usage: node browser-test.js CONSOLE_URL SPEND_ID FAILED_PAYMENT_ID SCREENSHOT_DIRECTORY
// ConsoleTest.java starts this script, and injects each fault once the script has printed its name.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { chromium } from "playwright-core";

const TIMEOUT_MILLIS = 120_000;
const MARKUP = '<img src="x" onerror="document.title=1">';
const [consoleUrl = "", spendId = "", failedPaymentId = "", screenshotDirectory = ""] = process.argv.slice(2);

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
  await waitForText("#verdict", "the token is missing or invalid");
  assert.equal(await page.locator("main").isVisible(), false);
  await page.goto("about:blank");
}

async function checkHealthyCluster() {
  await page.goto(consoleUrl);
  await waitForText("#verdict .ok", "Healthy");
  await waitForText("#incidents tr", /\d (s|min)degraded.*watchtower-0.*: no answer/);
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

/** @param {string} name */
async function saveScreenshot(name) {
  await page.screenshot({ path: `${screenshotDirectory}/console-${name}.png`, fullPage: true });
}

async function checkPaymentOutcomes() {
  await findPayment(spendId);
  await waitForText("#path", new RegExp(`^Confirmed Spend ${spendId}.*Signed for 2\\.80.*Certificate settled.*Votes of`));
  await saveScreenshot("healthy");
  await findPayment("0".repeat(64));
  assert.doesNotMatch(await page.locator("#path").innerText(), /Confirmed/);
  await waitForText("#path", /^Not found/);
  await findPayment(failedPaymentId);
  await waitForText("#path", /^Reversed.*Signed for 1\.00/);
  await findPayment(spendId);
  await waitForText("#path", /^Confirmed/);
  console.log("reverse");
  await waitForText("#path", /^Reversed.*Refunded 2\.80/);
}

async function checkFocusSurvivesBatches() {
  for (const selector of ["#operators summary", "#payments button"]) {
    const element = page.locator(selector).first();
    await element.press("Enter");
    const batchText = await page.locator("#summary small", { hasText: /batch \d+ confirmed/ }).innerText();
    await page.locator("#summary small", { hasText: /batch \d+ confirmed/, hasNotText: batchText }).waitFor();
    assert.ok(await element.evaluate((node) => node === document.activeElement), selector);
  }
  await waitForText("#operators details[open]", /operator-0-0.*serving/);
  await waitForText("#path", /Signed for/);
}

/** The server's side of a claim is in EvidenceCommandTest, because a real claim would convict a quorum. */
async function checkUnpaidPayments() {
  /** @type {[object, RegExp][]} */
  const cases = [
    [{ lock_paid_amount: "80", outstanding_amount: "200" }, /^Not paid in full.*locks 0\.80.*Unpaid claim 2\.00/],
    [{ refund_owed_amount: "80" }, /^Partly refunded.*Refund owed 0\.80/],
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

async function checkDegradation() {
  console.log("degrade");
  await waitForText("#operations tr", /operator-1split.*activated/);
  await waitForText("#operators .failed", "operator-2: convicted");
  await waitForText("#operators .failed", "operator-3: down");
  await waitForText("#summary .tile", /Double spends refused1seen/);
  await waitForText("#verdict .degraded", /3 of 5 operators sign and 3 must.*operator-2: convicted.*operator-3-0: no answer/);
}

async function checkEvidence() {
  const row = page.locator("#evidence tbody tr");
  await waitForText("#summary .failed", /^Evidence1proofs/);
  assert.equal(await row.locator(".failed").innerText(), "operator-2");
  assert.equal(await row.getByRole("button").count(), 2);
  await row.getByRole("button", { name: spendId.slice(0, 8) }).click();
  await waitForText("#path", new RegExp(`${spendId}.*Owner ${await row.locator("code").innerText()}`));
  await saveScreenshot("degraded");
}

/** A cluster of 60 operators is too large for a test, so the snapshot repeats the real ones. */
async function checkLayoutWithSixtyOperators() {
  await page.route("**/api/snapshot", async (route) => {
    const snapshot = await (await route.fetch()).json();
    /** @param {object[]} items */
    const repeatItems = (items) =>
      Array.from({ length: 60 }, (_, index) => ({ ...items[index < 5 ? index : 0], name: `operator-${index}` }));
    snapshot.operators = repeatItems(snapshot.operators);
    snapshot.committees[0].members = repeatItems(snapshot.committees[0].members);
    await route.fulfill({ json: snapshot });
  });
  await waitForText("#operators", "operator-59");
  for (const width of [360, 1440]) {
    await page.setViewportSize({ width, height: 1000 });
    await page.waitForFunction(() =>
      Array.from(document.querySelectorAll("html, section, .scroll")).every((box) => box.scrollWidth <= box.clientWidth),
    );
    await saveScreenshot(`width-${width}`);
  }
  await page.unrouteAll({ behavior: "wait" });
}

async function checkFailures() {
  console.log("break the quorum");
  await waitForText("#verdict .failed", /^Failing.*2 of 5 operators sign and 3 must, so its wallets cannot pay/);
  console.log("kill everything");
  await waitForText("#verdict .failed", /Gateways: none is ready.*Ledger partition 0: not serving/);
  await waitForText("#path", /^Unknown.*the ledger/);
  assert.doesNotMatch((await page.locator("body").textContent()) ?? "", /Exception|java\.|UNAVAILABLE|Connection refused/);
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
  // Like a paused console, the route neither answers nor fails.
  const isShownAsStale = Promise.all([
    waitForText("#verdict", "No current data: the console does not answer"),
    waitForText("#connection", "disconnected"),
    waitForText("#path", /^Unknown/),
  ]);
  await page.route("**/api/**", (route) => isShownAsStale.then(() => route.abort()));
  await isShownAsStale;
  await waitForText("#verdict", "the console cannot be reached");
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
  await checkUnpaidPayments();
  await checkPaymentOutcomes();
  await checkFocusSurvivesBatches();
  await checkDegradation();
  await checkEvidence();
  await checkLayoutWithSixtyOperators();
  await checkMarkupStaysText();
  await checkDisconnection();
  await checkFailures();
  assert.deepEqual(errors, []);
} finally {
  await saveScreenshot("last");
  await browser.close();
}
