import type { LookupAddress } from "node:dns";
import { lookup, Resolver } from "node:dns/promises";
import type { LookupFunction } from "node:net";

const DIRECT_QUERY_DELAY_MILLIS = 100;

export type HostLookup = (host: string) => Promise<LookupAddress[]>;

/**
 * Node.js runs only two system lookups at a time, so names without an answer delay all others. The returned function
 * therefore starts one lookup for each name, however often it is asked, and also queries DNS directly if that is slow.
 */
export function createHostLookup(
  askSystem: HostLookup,
  queryDns: (host: string, signal: AbortSignal) => Promise<LookupAddress[]>,
): HostLookup {
  const pendingByHost = new Map<string, Promise<LookupAddress[]>>();
  return (host) => {
    const systemLookup = pendingByHost.get(host) ?? askSystem(host).finally(() => pendingByHost.delete(host));
    pendingByHost.set(host, systemLookup);
    const controller = new AbortController();
    let timer: NodeJS.Timeout | undefined;
    return new Promise<LookupAddress[]>((resolve, reject) => {
      systemLookup.then(resolve, reject);
      timer = setTimeout(() => queryDns(host, controller.signal).then(resolve, () => {}), DIRECT_QUERY_DELAY_MILLIS);
      timer.unref();
    }).finally(() => {
      clearTimeout(timer);
      controller.abort();
    });
  };
}

async function queryNameServers(host: string, signal: AbortSignal): Promise<LookupAddress[]> {
  const resolver = new Resolver();
  signal.addEventListener("abort", () => resolver.cancel());
  const results = await Promise.allSettled([resolver.resolve4(host), resolver.resolve6(host)]);
  const addresses = results.flatMap((result, index) =>
    result.status === "fulfilled" ? result.value.map((address) => ({ address, family: index === 0 ? 4 : 6 })) : [],
  );
  if (addresses.length === 0) throw new Error(`DNS has no address for ${host}`);
  return addresses;
}

export const lookUpHost = createHostLookup((host) => lookup(host, { all: true }), queryNameServers);

/** Returns the socket options with which Node.js tries every address that `lookUp` finds, in turn. */
export function createLookupOptions(lookUp: HostLookup): { autoSelectFamily: true; lookup: LookupFunction } {
  return {
    autoSelectFamily: true,
    lookup: (host, _, callback) =>
      void lookUp(host).then(
        (addresses) => callback(null, addresses),
        (error) => callback(error, []),
      ),
  };
}
