// Serves the pages on loopback for a local cluster, and prints their URLs. Ends when its standard input closes.
// Usage: node demo-server.js CLUSTER_DIRECTORY API_KEY_FILE GATEWAY_URL...
import { once } from "node:events";
import { readdirSync, readFileSync } from "node:fs";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import { Agent, request as requestHttps } from "node:https";
import type { AddressInfo } from "node:net";
import { extname, join } from "node:path";
import { text } from "node:stream/consumers";
import { pipeline } from "node:stream/promises";
import { Network, SigningKey, signOperation, Wallet } from "@signonce/sdk";
import { SITE_DIRECTORY } from "./build.js";

const PROVIDER_AMOUNT = 1_000_000_000n;
const TOP_UP_AMOUNT = 5_000n;
const CONTENT_TYPES: Record<string, string> = { ".html": "text/html", ".css": "text/css", ".js": "text/javascript" };
const CONTENT_SECURITY_POLICY =
  "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

process.stdin.on("end", () => process.exit()).resume();
const [clusterDirectory = "", apiKeyFile = "", ...gatewayUrls] = process.argv.slice(2);
const networkFile = join(clusterDirectory, "network.json");
const network = await Network.load(networkFile);
const agent = new Agent({ ca: network.getGatewayGroups()[0]?.[0]?.caCertificate, keepAlive: true });
const config = { gateway_urls: gatewayUrls.map((_, index) => `gateways/${index}`), top_up_url: "top-up" };
const filesByPath = new Map<string, Buffer | string>([
  ...readdirSync(SITE_DIRECTORY).map((name) => [`/${name}`, readFileSync(join(SITE_DIRECTORY, name))] as const),
  ["/network.json", readFileSync(networkFile)],
  ["/config.json", JSON.stringify(config)],
]);

/** An instant top-up is a transfer from a provider's wallet. */
async function createProvider(): Promise<Wallet> {
  const wallet = await Wallet.create(network, "provider");
  const issuerSeed = readFileSync(join(clusterDirectory, "organizations/ledger/issuer.key"), "utf8").trim();
  const issue = { kind: "issue", account: wallet.publicKey, amount: PROVIDER_AMOUNT } as const;
  await wallet.ledger.submitOperation(signOperation(network.networkId, new SigningKey(issuerSeed), issue));
  await wallet.fund(PROVIDER_AMOUNT);
  await wallet.awaitPendingFunds();
  wallet.watch();
  return wallet;
}

/** A browser does not trust a local cluster's CA, so this server stands in for the acquirer's reverse proxy. */
async function forwardRequest(url: string, request: IncomingMessage, response: ServerResponse): Promise<void> {
  const forwarded = requestHttps(url, { method: "POST", agent });
  const [[answer]] = await Promise.all([once(forwarded, "response"), pipeline(request, forwarded)]);
  await pipeline(answer, response.writeHead(answer.statusCode, answer.headers));
}

async function handleRequest(request: IncomingMessage, response: ServerResponse): Promise<void> {
  const { method, url = "", headers } = request;
  const [, gatewayIndex, gatewayPath] = /^\/gateways\/(\d+)(\/v1\/wallet\/.*)$/.exec(url) ?? [];
  const gatewayUrl = gatewayUrls[Number(gatewayIndex)];
  const file = filesByPath.get(url);
  if (method === "POST" && gatewayUrl !== undefined) {
    await forwardRequest(gatewayUrl + gatewayPath, request, response);
  } else if (method === "POST" && url === "/top-up" && headers["content-length"] === "64") {
    const { kind } = await provider.send(await text(request), TOP_UP_AMOUNT, { requestId: crypto.randomUUID() });
    response.writeHead(kind === "refused" ? 503 : 204).end();
  } else if (method === "GET" && file !== undefined) {
    response.setHeader("Content-Type", `${CONTENT_TYPES[extname(url)] ?? "application/json"}; charset=utf-8`);
    response.setHeader("Content-Security-Policy", CONTENT_SECURITY_POLICY).end(file);
  } else {
    response.writeHead(404).end("The pages are /wallet.html and /till.html.\n");
  }
}

const provider = await createProvider();
const server = createServer((request, response) => handleRequest(request, response).catch(() => response.destroy()));
await once(server.listen(0, "127.0.0.1"), "listening");
const origin = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
console.log(`${origin}/wallet.html\n${origin}/till.html#key=${readFileSync(apiKeyFile, "utf8").trim()}`);
