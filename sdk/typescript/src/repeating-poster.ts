import { platform } from "#platform";

/** Besides the shortest latency so far. */
const SILENCE_MILLIS = 60;
/** Follows a copy that was not needed, so that the clients of a slow gateway add little to its load. */
const COPY_PAUSE_MILLIS = 30_000;

type Response = Awaited<ReturnType<typeof platform.postBytes>>;

/**
 * Posts to one gateway. A pooled connection may be one that a NAT has reset or forgotten, and HTTP offers no ping. So a
 * repeatable request is sent once more, on another connection, if it fails or the gateway is silent.
 */
export class RepeatingPoster {
  #minLatencyMillis = Number.POSITIVE_INFINITY;
  #responseCount = 0;
  #copyResumeMillis = 0;

  async post(
    url: string,
    body: Uint8Array<ArrayBuffer>,
    signal: AbortSignal,
    isRepeatable: boolean,
  ): Promise<Response> {
    // Before the first response there is no pooled connection.
    if (!isRepeatable || this.#responseCount === 0) return this.#postOnce(url, body, signal);
    const finished = new AbortController();
    signal.addEventListener("abort", () => finished.abort());
    const postCopy = () => this.#postOnce(url, body, finished.signal);
    const initialResponseCount = this.#responseCount;
    let timer: NodeJS.Timeout | undefined;
    let copy: Promise<Response> | undefined;
    return new Promise<Response>((resolve, reject) => {
      postCopy().then(
        (response) => {
          if (copy !== undefined) this.#copyResumeMillis = performance.now() + COPY_PAUSE_MILLIS;
          resolve(response);
        },
        (error) => {
          clearTimeout(timer);
          if (finished.signal.aborted) reject(error);
          else resolve(copy ?? postCopy());
        },
      );
      if (performance.now() < this.#copyResumeMillis) return;
      timer = setTimeout(() => {
        if (this.#responseCount !== initialResponseCount) return;
        copy = postCopy();
        // The first request may still succeed where its copy is refused.
        copy.then(
          (response) => response.status === 200 && resolve(response),
          () => {},
        );
      }, SILENCE_MILLIS + this.#minLatencyMillis);
    }).finally(() => {
      clearTimeout(timer);
      finished.abort();
    });
  }

  async #postOnce(url: string, body: Uint8Array<ArrayBuffer>, signal: AbortSignal): Promise<Response> {
    const startMillis = performance.now();
    const response = await platform.postBytes(url, body, signal);
    this.#responseCount++;
    this.#minLatencyMillis = Math.min(this.#minLatencyMillis, performance.now() - startMillis);
    return response;
  }
}
