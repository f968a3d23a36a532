import { createBadge, getElement, setContent } from "./dom.js";
import { renderHealth } from "./health.js";
import { PaymentPanel } from "./payments.js";
import { createPlots } from "./plots.js";

const POLL_INTERVAL_MILLIS = 1000;
const REQUEST_TIMEOUT_MILLIS = 30_000;
const TOKEN_KEY = "token";

const main = /** @type {HTMLElement} */ (document.querySelector("main"));
const paymentPanel = new PaymentPanel();
const drawPlots = createPlots();

/** Moves the token out of the address bar, so that it is in no bookmark and no screenshot. */
function storeToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get(TOKEN_KEY);
  if (token === null) return;
  sessionStorage.setItem(TOKEN_KEY, token);
  history.replaceState(null, "", location.pathname);
}

/**
 * @param {string} path
 * @returns {Promise<unknown>}
 */
async function fetchJson(path) {
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY) ?? ""}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
  });
  const body = await response.json();
  if (!response.ok) throw new Error(body.error.message);
  return body;
}

/** @param {unknown} error */
function getMessage(error) {
  return error instanceof Error ? error.message : String(error);
}

/** @param {string | null} errorMessage */
function renderConnection(errorMessage) {
  const banner = getElement("error");
  banner.hidden = errorMessage === null;
  banner.textContent = errorMessage === null ? "" : `No current data: ${errorMessage}`;
  main.classList.toggle("stale", errorMessage !== null);
  setContent("connection", errorMessage === null ? createBadge("ok", "live") : createBadge("failed", "disconnected"));
}

async function pollSnapshot() {
  const startMillis = performance.now();
  try {
    const snapshot = /** @type {Snapshot} */ (await fetchJson("api/snapshot"));
    main.hidden = false;
    getElement("network").textContent = `network ${snapshot.network_id.slice(0, 12)} · read-only`;
    renderHealth(snapshot);
    drawPlots(snapshot.samples);
    paymentPanel.applySnapshot(snapshot);
    renderConnection(null);
  } catch (error) {
    renderConnection(getMessage(error));
  }
  setTimeout(pollSnapshot, POLL_INTERVAL_MILLIS - (performance.now() - startMillis));
}

/** @param {Event} event */
async function findPayment(event) {
  event.preventDefault();
  const spendId = /** @type {HTMLInputElement} */ (getElement("spend-id")).value.trim();
  const status = getElement("search-status");
  status.textContent = "Searching…";
  try {
    const payment = await fetchJson(`api/payments/${encodeURIComponent(spendId)}`);
    paymentPanel.selectPayment(/** @type {PaymentPath} */ (payment));
    status.textContent = "";
  } catch (error) {
    status.textContent = getMessage(error);
  }
}

storeToken();
window.addEventListener("hashchange", storeToken);
getElement("search").addEventListener("submit", findPayment);
await pollSnapshot();
