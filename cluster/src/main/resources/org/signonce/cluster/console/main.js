import { createBadge, getElement, setContent } from "./dom.js";
import { renderHealth } from "./health.js";
import { PaymentPanel } from "./payments.js";
import { createPlots } from "./plots.js";
import { renderMissingVerdict, renderVerdict } from "./verdict.js";

const POLL_INTERVAL_MILLIS = 1000;
const REQUEST_TIMEOUT_MILLIS = 30_000;
/** What the page shows counts as stale once the request that would replace it has taken this long. */
const STALE_AFTER_MILLIS = 2500;
const TOKEN_KEY = "token";

const main = /** @type {HTMLElement} */ (document.querySelector("main"));
const paymentPanel = new PaymentPanel(fetchJson);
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
 * @param {() => void} onStale runs if the answer is late
 * @returns {Promise<ApiAnswer>}
 */
async function fetchJson(path, onStale) {
  const staleTimer = setTimeout(onStale, STALE_AFTER_MILLIS);
  try {
    const response = await fetch(path, {
      headers: { Authorization: `Bearer ${encodeURIComponent(sessionStorage.getItem(TOKEN_KEY) ?? "")}` },
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
    });
    const body = await response.json();
    return response.ok ? { body } : { error: { code: body.error.code, message: body.error.message } };
  } catch {
    return { error: { code: "unreachable", message: "the console cannot be reached" } };
  } finally {
    clearTimeout(staleTimer);
  }
}

/** @param {string | null} errorMessage */
function renderConnection(errorMessage) {
  if (errorMessage !== null) renderMissingVerdict(errorMessage);
  main.classList.toggle("stale", errorMessage !== null);
  setContent("connection", errorMessage === null ? createBadge("ok", "live") : createBadge("failed", "disconnected"));
}

async function pollSnapshot() {
  const startMillis = performance.now();
  try {
    const answer = await fetchJson("api/snapshot", () => renderConnection("the console does not answer"));
    if ("error" in answer) renderConnection(answer.error.message);
    else renderSnapshot(/** @type {Snapshot} */ (answer.body));
  } catch (error) {
    renderConnection("the page cannot show the console's answer; reload it");
    reportError(error);
  }
  setTimeout(pollSnapshot, POLL_INTERVAL_MILLIS - (performance.now() - startMillis));
}

/** @param {Snapshot} snapshot */
function renderSnapshot(snapshot) {
  main.hidden = false;
  getElement("network").textContent = `network ${snapshot.network_id.slice(0, 12)} · read-only`;
  renderVerdict(snapshot);
  renderHealth(snapshot);
  drawPlots(snapshot.samples);
  paymentPanel.renderRecentPayments(snapshot.payments);
  renderConnection(null);
}

storeToken();
window.addEventListener("hashchange", storeToken);
await pollSnapshot();
