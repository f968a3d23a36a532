// A service worker that lets the wallet page load, and so pay, without a connection. It prefers the server's files.
const CACHE_NAME = "signonce/pages";
const FETCH_TIMEOUT_MILLIS = 2_000;
const FILE_URLS = ["wallet.html", "wallet.js", "pages.css", "network.json", "config.json"].map(
  (name) => new URL(name, location.href).href,
);

/** The DOM library lacks the types of a service worker. */
type WorkerEvent = Event & {
  request: Request;
  waitUntil(task: Promise<unknown>): void;
  respondWith(response: Promise<Response>): void;
};

async function fetchFile(url: string): Promise<Response> {
  const cache = await caches.open(CACHE_NAME);
  await cache.add(new Request(url, { signal: AbortSignal.timeout(FETCH_TIMEOUT_MILLIS) })).catch(() => {});
  return (await cache.match(url)) ?? fetch(url);
}

addEventListener("install", (event) => {
  (event as WorkerEvent).waitUntil(caches.open(CACHE_NAME).then((cache) => cache.addAll(FILE_URLS)));
});

addEventListener("fetch", (event) => {
  const url = (event as WorkerEvent).request.url.replace(/#.*/, "");
  if (FILE_URLS.includes(url)) (event as WorkerEvent).respondWith(fetchFile(url));
});
